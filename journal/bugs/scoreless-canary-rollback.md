# `rollout run` never rolled back a small canary that scored nothing

**Found in** [the verdict's own journal](../canary-verdict.md), by a model that read the project's records.

**Cause.** Under 5 users there is no verdict. The step timed out after 30 minutes and left the canary running, with those users unscored.

**Fix.** The run rolls back a canary that has scored nothing once the step has lasted its duration and the canary has had 30 requests, or at the
step's timeout. One failed fetch early in a step still does not.

**Test.** `AnalysisTest.canaryThatScoresNothingForFewUsersIsRolledBack`.

**Cost.** A healthy canary is rolled back if none of its few users could be scored by any version.
