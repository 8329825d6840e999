# K112: the alert for unscored candidates judged each reason alone

**Found by** an independent test of the operator's tools. 0.9% for each of two reasons fired no alert, although the limit is 1%.

**Cause.** The rule grouped by reason.

**Fix.** It adds the reasons up.

**Test.** The last case of `alerts.test.yaml`.

**Cost.** The alert has no `reason` label.
