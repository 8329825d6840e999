# K32: a load stored the older row

Found by two independent tests. A load exited with 0 and stored the older row for a wildcard under `en_US.UTF-8`, a
wildcard of month names, a post that moved from `visibility=1` to `visibility=0`, and dates that start with the day.

## Cause

Two guesses skipped the conflict check. Any names that differed only in numbers showed an age. And arguments were in the user's order
unless they were in byte order and also had UUIDs or descending numbers.

## Fix

Files that disagree on an ID are refused unless something orders them:

- `NameAge` lists what counts: sequence numbers under 1,000, dates that start with the year, Unix times, and partitions by time or
  version. Numbers that run in opposite directions need a leading year. A null partition has no age.
- Arguments are in the user's order only if one wildcard could not have produced it, with letter case and punctuation ranked in any way.
- `--last-file-wins` declares the reading order to be right, and skips the check.

Distrusting every order of arguments would be simpler, but would refuse `snapshot.csv corrections.csv` without need.

More loads now get the check. So that they still write the rows before an invalid one, an error during the check blocks the writes only
if a directory has files without an order, as before.

## Cost

`base.csv delta.csv` is refused if the files disagree, because it cannot be told from `february.csv january.csv`. Such arguments are
read twice. Of 5 directories from pandas, PyArrow, Polars and DuckDB without repeated IDs, and 8 with conflicting rows under common
names of dates and versions, none is refused. Still trusted: a small number that is no age, as in `server-1` and `server-2`, and a time
partition that wraps around, as `hour=23` to `hour=0`.

Tests: `DirectoryLoadTest.numbersThatShowNoAgeOrderNoFiles` and `filesInTheOrderOfAnyLocaleMustAgree`. The cases `base, delta` and the
null partition, which expected the later file to win, moved to these.
