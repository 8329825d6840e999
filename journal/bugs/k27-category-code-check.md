# K27: a changed category code was deployed

Found by an independent test of models and files. Two verified LightGBM versions gave code 0 of `media_type` different meanings. `model deploy`
accepted the second, and 900 of 900 scores were wrong.

## Cause

`CategoryCodeCheck` read the lists without the version's options. With an ordered category and a constant column, the default
assignment gave `media_type` another column's list, which was equal in both versions. The check also ignored `--stored-categories`.

## Fix

The check reads the decisions from the verification record. `StringCategories` holds two sets of lists per column:

- Likely lists are decided, or come from the usual assignment. Any changed code is refused, as before.
- Possible lists come from every assignment that fits. Two conflict if a code differs, at least one does not recur in the other
  version, and they share half of the shorter list.

Two versions that read values agree. One that reads values conflicts with one that reads codes.

Comparing all possible lists without the condition on shared categories was rejected: a plain column of small integers can have any
list, so two unrelated models that read it would block each other.

Test: `CategoryConflictTest`. Cost: one more registry read per version compared. Not detected: a list that is renamed entirely, in a
column that only an unusual assignment gives it to, if `--category-columns` did not name that column.
