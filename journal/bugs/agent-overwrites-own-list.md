# The agent overwrote the operator's do-not-probe file

Found by an independent check of the clients. With `--data D --forbidden D/forbidden.txt`, the first plan emptied the file, and the next
start sent 785 packets in 10 s to a forbidden address.

The agent kept the cluster's list under the very name that an operator would choose. No release had that file, so it is now
`recalled.hopscope`. Refusing a `--forbidden` of the same path was the first idea, but would not have saved a file kept there for `targets set`.

`TestTheOperatorsOwnListInTheDataDirectoryIsLeftAlone` shows it. The fix cost nothing.
