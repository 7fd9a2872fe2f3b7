# A second --forbidden dropped the first file

A tester gave an agent on Linux routers two `--forbidden` files, and counted packets to the addresses in the first.

- **Cause.** The option was one string, and the parser keeps the last value. So did `--targets`, `--asn-file`, `--alias-file`, `--secret-file` and `--config`.
- **Fix.** `--forbidden` takes several files, whose bans add up. One mapper in `client/cli` refuses a second, different value for every other text option that names a file, except the lab's path options.
- **Tests.** `TestEveryForbiddenFileCounts`, `TestNoFileThatIsNamedIsDropped`.
- **Cost.** A command line that relied on the last file winning now stops with a message. An option on the command line still replaces the config file's, `--forbidden` too.
