# OA10: a repeated restore ignored a later file

Found by a tester of 0.6.0.

**How it showed.** A restore was repeated with `--cluster`. In the same directory it dropped that file's trial and operator, and in a new one two nodes of five.

**Cause.** The first restore's file outranked the later one. And the nodes were listed after a join in which their ids clashed.

**Fix.** If a given file has acts that an earlier restore lacked, and nothing has been published since that, the draft starts again from the given file and takes over the restore's revocations. Otherwise the later changes rule, and the command says what it left out. The nodes are listed before any join.

**Test.** `ARepeatTakesTheSettingsAndNodesOfALaterFile` and the next, in `tests/backup/restoring_test.cpp`.
