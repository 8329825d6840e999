# K97: files from pzstd were refused

Found by an independent test of models and files. The error asked for a CSV header. `pzstd` starts a file with a skippable frame, whose magic numbers
`FileSignatures` lacked. It now knows all 16.

Test: `TextFormatsTest.readsZstandardThatStartsWithSkippableFrame`. There is no cost.
