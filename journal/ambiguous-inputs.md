# Inputs that have two readings

## Category lists

Three kinds of model file gave a wrong score or a wrong refusal. Each rule had relied on what one library version usually writes.

**No list.** With XGBoost 3.2.0, a sliced booster, a model trained on a NumPy array and one trained on a data frame of plain
integers all save `"enc": []`. Only the first has lost something. Column names exclude the array, and any surviving list
excludes slicing. What remains cannot be told apart, so it needs `--verify` or a confirmation. A file from XGBoost 2 is in the
same state, and now gets the same treatment.

**Numbers as text.** A numeric feature with the list `["1", "10", "2"]` was assumed to hold codes. Both readings are in use, so
both are implemented, and verification selects one.

**Non-ASCII lists.** The first idea was to accept every list that is valid UTF-8. That is wrong: from pandas, 3.2.0 saves
`["ab", "Müller"]` as `["ab", "Mülle"]`, with a consistent `sorted_idx`, which is exactly the file of an intact list. No test on
the file can be certain. So a list is accepted without a decision only on positive evidence: at least two offsets differ between
the byte and the character reading, and all of them fall on a change of case or script under the byte reading only. If the text
decides nothing, the version that saved the file does: 3.4 is accepted, and anything earlier needs verification or confirmation.

That accepted `crêpe`, `paella`, `salad`, `soup` from 3.2 once 3.4 had saved the model again. Dropping the version altogether would
refuse the lists that the previous release documented as safe, including the fixture `strings/xgb-stable`. So the order is further
evidence: pandas sorts categories, and a list that is sorted only under the character reading is ambiguous under any version. Still
undetected without `--verify`: a re-saved list that is sorted under both readings or under neither, and has no change of case or script.

Real files showed that this was not rare, so the version no longer counts. Each row is the same 25 random lists of cities, dishes and tags,
scored without an option:

| Saved by | Version as the fallback: right, refused, wrong | Text only: right, refused, wrong |
| --- | --- | --- |
| 3.2.0 from pandas | 0, 25, 0 | 0, 25, 0 |
| The same, saved again by 3.4.2 | 1, 20, **4** | 0, 25, 0 |
| 3.2.0 from Polars | 5, 20, 0 | 5, 20, 0 |
| 3.4.2 from pandas | 25, 0, 0 | 5, 20, 0 |

The cost is the last row: those 20 now need `--verify`, which publication asks for anyway, or `--intact-categories`, with which all 25 were
right. The order also outranks letter case now, because `crêpeA`, `paellaB`, `saladC` is saved as `crêpe`, `Apaella`, `Bsalad`. A list
with seven disputed offsets that is sorted only under the byte reading is accepted.

## Files without an order

Two pandas appends leave files with random names, and name order stored the older value.

| Option | Result |
| --- | --- |
| Order by modification time | Rejected: a copy or a download changes it. |
| Refuse such directories | Rejected: most hold each ID once. |
| Detect conflicts while writing | Rejected: the older value may already be stored when the load stops. |
| Read twice, and compare digests first | Chosen. Only directories with such names pay for it. Digests go to temporary files, so memory holds 1/128 of them. |

The first version trusted the order of arguments, so `features load rows/*.parquet` still stored the older value, and `day=*` read
`day=10` before `day=9`. A program cannot see a wildcard, only that its arguments are in alphabetical order. Distrusting every such
list would refuse `base.csv delta.csv`, so only names with UUIDs and descending numbers are checked.
