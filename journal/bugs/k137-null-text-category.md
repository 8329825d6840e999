# K137: the category "None" was scored as missing

Found by an independent test of model import and feature files. For the categories `"0"`, `"1"`, `"2"` and `"None"`, the draft had a nullable `int32`, the load
stored null for the last, and 225 of 900 served scores were wrong. The importer knew the texts that a load converts to numbers, but not those that it
converts to null.

Both now share `NullTexts`. A list with a null text and a number or boolean, for a nullable feature that is not a string, needs
`--stored-categories=codes`, and `values` is refused. A list of words such as `"EU"`, `"NA"` cannot be loaded into a numeric feature, so it still means codes.

Test: `LightGbmImporterTest.stringsThatAreStoredAsNullAreNotReadAsMissing`. Cost: that confirmation.
