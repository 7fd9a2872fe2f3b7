# A second YAML document was passed over

Found by an independent tester of the operator's tools.

**How it showed.** Options after a `---` in a configuration file had no effect, and nothing said so.

**Cause.** The parser's `Unmarshal` reads only the first document. Scenarios were read the same way.

**Fix.** Both go through one reader, which refuses a further document unless it is empty.

**Test.** `TestAConfigFilesValuesAreTakenAsWritten`, and the scenario's table of errors.

**Cost and limits.** A program with such a file does not start until the file is mended.
