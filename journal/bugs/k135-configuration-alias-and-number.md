# K135: a configuration file misread an alias, and refused `1_024`

**Found by** an independent test of the root's fixes. `id: *name` gave the ID `name`. A numeric option written as `1_024` was
refused, which [K113's fix](k113-configuration-changes-values.md) had caused.

**Cause.** Jackson returns an alias as its name. The fix kept the text of every number, also for numeric options.

**Fix.** An alias is refused, and only the other options keep their text.

**Test.** `MainTest.configurationFileMayWriteANumberInAnyYamlFormButHasNoAlias`.

**Cost.** None known.
