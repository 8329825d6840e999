# K371: the documented reader of the feature log turned features into dates

**Found by** an independent test of the clients and connectors. Under pandas 2, a feature named `*_time` or `*_at` with large
values became a timestamp. The log itself was right.

**Cause.** `read_json` converts columns by their names.

**Fix.** The snippet passes `convert_dates=False`.

**Test.** None in the project, whose tests install pandas 3, which does not convert them.

**Cost.** None.
