# K91: a feature log that spans a new feature could not be replayed

Found by an independent test of clients. `model score` refused the lines from before the feature existed. They neither have it nor list it under
`_absent`, and the log's own keys looked like misspellings.

The log writes every null, so `InputRows` now treats a feature that a line with `_request_id` omits as absent. That line's score is null.

Test: `OfflineScoringTest.featureThatLoggedRowOmitsIsAbsent`. There is no cost.
