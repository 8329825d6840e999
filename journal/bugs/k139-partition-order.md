# K139: partition names selected the older row

## First fix: fewer guesses

Found by an independent test of model import and feature files. A load stored the older row for `version=1.9` and `version=1.10`, `timestamp=31012027`,
`expires=` above `date=`, and `batch=` or `hour=` above an opposite date. `top2000-31-01-27` passed for a date in 2000.

`NameAge` guessed too much, and did not check that the sort had compared the numbers as it had. These guesses are deleted:

- Any number in a column such as `version` or `timestamp`. Values now follow the rules for file names.
- A date in any column. Only listed columns count.
- Any numbers after a year. A timestamp must be a valid one.
- Several numbers that ascend together, as from `01-02` to `12-30`. Outside timestamps, only one may differ.
- A cyclic unit such as `hour` without a coarser one above it.

The sort must agree, and a full date further down the path in the opposite order cancels the order. UUIDs are ignored there, because their digits
would refuse some ordinary tables at random.

Tests: `DirectoryLoadTest.numbersThatShowNoAgeOrderNoFiles`. The cases `version=1.25`, `offset=-10` and `created=`, which expected an order, tested
deleted guesses. Cost: such files need `--last-file-wins` if they disagree, as does `offset=1000`. Days without a month that are at least
14 apart, such as `day=1` and `day=31`, show no order either, since they are as close across the end of a month. That covers a window of two weeks.

That left closer days, and a small number that is no age. The names cannot decide
these. The released docs order `day=9` before `day=10` and `part-9` before `part-10`, and the same names result if the lower number is newer.
Modification times were rejected as evidence, because copies and downloads reorder them.

On up to 3,000 random pairs of times for each of 23 layouts that start with the year, every pair was ordered rightly. Of 18 other layouts, `dd/MM/yy.csv` had wrong
orders, which is fixed. So has `yyyy-dd-MM`, which cannot be told from `yyyy-MM-dd` if both days are at most 12.

## Final fix: no guess

K204, K205, K254, K368, K373 and K414 each found more names. `NameAge` and `PathOrder`, 418 lines, are deleted, and
with them the guess that arguments out of alphabetical order were typed oldest first. Files that disagree need event times, or `--last-file-wins`.

That option used to order a directory's files too, with numbers compared by value. Without `PathOrder`, the same command would silently have stored `day=9` over `day=10`.
So it now orders only the arguments, and a directory whose files disagree is refused with or without it.

A pipe keeps the order of its position. Comparing it would need a copy of it on disk, and refusing it would refuse pipes that agree.

Tests: `DirectoryLoadTest.daysWithoutAMonthDoNotSelectTheOlderRow`, `filesOfADirectoryMustAgreeWhateverTheirNames` and `laterArgumentWinsOnlyOnRequest`. The tables of names went with
the code. Cost: files with ordered names are now read twice as well, unless each is an argument of `--last-file-wins`.
