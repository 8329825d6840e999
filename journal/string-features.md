# String features

## Problem

XGBoost and LightGBM train on category codes, and the store held those codes. Retraining with one new category, `carousel`, shifted
the code of every other one. The store has one code for all versions, so 854 of 900 served scores were wrong during the rollout, and
`--verify` passed because its rows had the new codes.

## Options

| Option | Result |
| --- | --- |
| Refuse versions whose lists disagree | Needed for users who store codes, and built. Alone, it forbids ordinary retraining. |
| A cluster-wide dictionary of string to ID, with IDs in rows and payloads | 4 bytes per value, but every writer and root needs the registry for a new string. Not built. |
| 64-bit hashes in rows and payloads | Fixed width, but `features get` and debug inputs lose the text, and a collision is a wrong score. Not built. |
| The root maps strings to each version's codes | Payloads and cached rows would depend on the version rather than the signature. Not built. |
| **Strings all the way to the leaf** | Chosen. The leaf already holds the list, and a stable version and its canary share one signature and payload. |

A string is an ID list with 1-byte elements, so rows, trimming, transposition and row reuse needed only the element width in place
of the constant 8. No existing row or signature ID changed. The 4-byte length is large beside a 2-byte country code; a shorter one
would need a second variable-length format.

## Cost on the leaf

A scorer converts each tile's strings to codes once, through a hash table of UTF-8 bytes, and splits then read the codes. Time for
900 rows and one split, with uniformly random values of 10 to 14 bytes, in four alternating runs on a busy machine:

| Categories | `int32` codes | Strings |
| --- | --- | --- |
| 200 | 7.8, 9.8, 10.2, 10.1 µs | 36.0, 36.6, 34.5, 35.5 µs |
| 100,000 | 5.6, 5.5, 5.6, 6.1 µs | 92, 160, 207, 251 µs |

That is about 30 ns per string while the table fits in the CPU's cache. The large table presumably misses it, with one array per
category; one array for all categories is the next step if such lists are common. Not tried.

## What the libraries do

- LightGBM 4.7 scores an unseen category as missing.
- XGBoost 3.4 raises an error if the column's category list has an unseen entry. It scores such a row only when the column has the
  training list, which makes the value missing. trimfan gives that score, as it does for integer categories. Listing the candidate
  as unscored would make a stable version drop every post of a new category.
- Wrong guess: that XGBoost's `offsets` count bytes. In 3.1.3 and 3.2.0 they count characters, and `values` is cut to that many bytes,
  so the end of a non-ASCII list is lost. 3.1.3 itself then scored `日本` as `été`. 3.4.2 is right. The first non-ASCII character
  always starts before the cut, so such a list can be recognized, and is refused.

## Files

The CSV reader trimmed fields, read `NA` as null, split `[1,2]` and rewrote `1,5`. Each would change a category silently, and `NA`
is Namibia. Only padding and null texts are ambiguous, so those are refused until `--csv-strings` decides. Case and Unicode
normalization are left alone, because the libraries compare exactly.

## Nodes of 0.1

Tried on a 0.1 cluster, with a later CLI:

| Step | 0.1 node |
| --- | --- |
| A string feature is applied | A running root still scores. A restarted root cannot parse the catalog and never becomes ready. |
| A row gains a group with a string | The root lists both candidates of the request as `FETCH_FAILED`, although only one had the group and the model did not read it. It refuses a write to that entity, whose row stays whole. |
| A version that reads a string is deployed | The leaf reports that it cannot load it, and serves its previous version. |

No score was wrong. A 0.1 node's registry record has no release number, so `catalog apply` cannot check for one, and the changelog
has the upgrade order instead.
