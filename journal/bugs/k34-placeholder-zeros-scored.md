# K34: the placeholder zeros of a retired feature were scored

**Found by** an independent test of the operator's tools. A feature was retired after the last backup of the registry, and a
writer omitted it. After `admin restore`, the restored model scored 0 for it, as complete. [K104](k104-retired-while-served.md) and
[K35](k35-write-with-outdated-catalog.md) reach the same zeros in other ways.

**Cause.** The row did not record that the value was a placeholder. Only the registry's list of retired features protected it.

**Fix.** Such a row gets its own layout, which defines the group's retired features as nullable, and the omitted ones are null. The first version had a layout for each set of
omitted features, and caused K128 and K130 to K133. Every release already
treats a feature that a row defines differently as absent, so old roots list the candidate as `GROUP_NOT_WRITTEN` too, and no stored format
changes. From [rule version 2](../rule-versions.md) on, updates, held updates and event times treat all forms of a group as one group.

Other options:

- A new key in the layout that lists placeholders keeps the offsets, but 0.2.0 cannot parse it, so its nodes would fail such rows during an upgrade.
- Removing the feature from the layout leaves no layout if a row omits all of a group's features.
- A sentinel value exists for floating-point types, but not for integers.

**Test.** `OmittedFeatureTest`, `OmittedFeatureUpdateTest` and `FeatureWriteApiTest.omittedRetiredFeatureIsAbsentFromDebugInputs`.

**Cost.** While a request's rows have several forms of a group, the root converts them to one before it transposes them. That cost was not
measured. A root of 0.2.0 converts them value by value, which is much slower, and skips updates of such a row on SQLite or Valkey. Zeros
that 0.2.0 stored cannot be told from values, so `--undo` still asks for `--reloaded`. 
