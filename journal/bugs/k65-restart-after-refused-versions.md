# K65: a restarted leaf served no version

Found by an independent test of models and files. After two versions that were too large for its heap, or one and a canary by user, a leaf served
version 1 until its restart and nothing afterwards. `ModelManager` fell back only to its standby version, and only without such a canary.

A leaf without an active version now tries the rollback targets, latest first, until one fits. It releases a canary meanwhile, since the
two may not fit together. It passes over a version only for lack of memory, so a failed download does not select an older one.

Test: `PreviousVersionTest`. Cost: one trial load per refused version at the start. A deployment keeps five rollback targets, so after
six refused versions in a row it no longer names one that fits.
