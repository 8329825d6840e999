# K49: repeated values of a protobuf map entry were not merged

**Found by** an independent test of responses. A hand-written encoder sent one `FeatureColumn` in two parts, and only the last
was stored.

**Cause.** `ProtobufFields.readFeatureEntry` overwrote the value, where protobuf merges the occurrences of a message field.

**Fix.** It concatenates them, which is the same.

**Test.** `ApiCodecTest.repeatedValuesOfAMapEntryAreMerged`.

**Cost.** A copy, only for such an entry.
