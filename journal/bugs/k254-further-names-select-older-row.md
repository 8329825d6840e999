# K254: further forms of K204's names selected the older row

**Found by** an independent test of the fixes to files and connectors. They were `_PM`, an offset after a space or in another
directory, `posts.out.2`, `date=31`, and a day below `version=`.

**Cause.** [K204's](k204-more-names-select-older-row.md) patterns were too narrow, and any ordered partition counted as a coarser unit of
time.

**Fix.** These show no order.

**Test.** Eight cases of `DirectoryLoadTest.numbersThatShowNoAgeOrderNoFiles`.

**Cost.** Such files need `--last-file-wins` if they disagree.
