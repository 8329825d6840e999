# K31: pipes were read twice

Found by an independent test of models and files.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `features load snapshot/ /dev/stdin` dropped every piped row, and exited with 0. | The conflict check consumed the pipe. | A pipe is ordered relative to every other argument, so the check skips it. A pipe inside a directory is refused if the check runs. |
| `--verify` from pipes confirmed the first reading of an ambiguous file. | Each alternative opened the files again, and "0 rows" counted as a mismatch. | `ScoreVerifier` reads them once. Only differing scores or a failed import eliminate an alternative. |

Tests: `DirectoryLoadTest.pipeIsReadOnceBesideFilesWithoutOrder`, `OfflineScoringTest.verifiesEveryExpectedFormat` and
`ModelResolverTest.invalidRowsEliminateNoAlternative`.

Cost: the rows of `--verify` are held in memory, and must have the features of every alternative. Two files that conflict are refused
even if a later pipe replaces the row.
