// One running canary: its share, leaves, features and verdict.

import { createChip, createElement, createTable, formatNumber, formatVersion } from "./elements.js";

const MAX_LISTED_NAME_COUNT = 40;
const MAX_OPEN_ROLLOUT_COUNT = 2;
const VERDICT_STYLES = { pass: "stable", inconclusive: "standby", fail: "disconnected" };

function formatNames(names) {
  const omittedCount = names.length - MAX_LISTED_NAME_COUNT;
  const text = names.slice(0, MAX_LISTED_NAME_COUNT).join(", ") || "none";
  return omittedCount > 0 ? `${text} and ${omittedCount} more` : text;
}

function createVerdict(verdict) {
  return createChip(VERDICT_STYLES[verdict], verdict);
}

function isByUser(canary) {
  return canary.mode === "users" || canary.mode === "shadow";
}

function describeShare({ canary, leaf_ids, leaf_count }) {
  if (isByUser(canary)) return `${canary.mode === "shadow" ? "shadow" : "canary"} for ${canary.percent}% of users`;
  return `canary on ${leaf_ids.length} of ${leaf_count} leaves, ${canary.percent}% requested`;
}

function createShareBar({ canary, leaf_ids, leaf_count }) {
  const share = createElement("div", "");
  share.style.width = `${isByUser(canary) ? canary.percent : (100 * leaf_ids.length) / Math.max(1, leaf_count)}%`;
  return createElement("div", "bar", share);
}

function createFacts({ leaf_ids, is_on_unused_leaves, features, analysis }) {
  const facts = {
    Leaves: formatNames(leaf_ids) + (is_on_unused_leaves ? "; this root does not use all of the canary's leaves" : ""),
    "Added features": features ? formatNames(features.added) : "unknown to this root",
    "Removed features": features ? formatNames(features.removed) : "unknown to this root",
    Requests: `canary ${formatNumber(analysis.canary.request_count)}, stable ${formatNumber(analysis.stable.request_count)}`,
  };
  if (analysis.reasons.length > 0) facts.Reasons = analysis.reasons.join("; ");
  return createElement(
    "dl",
    "",
    ...Object.entries(facts).flatMap(([term, text]) => [createElement("dt", "muted", term), createElement("dd", "", text)]),
  );
}

function createRollout(rollout, isOpen) {
  const { model, stable_version, canary, analysis } = rollout;
  const checks = analysis.checks.map((check) => [
    check.output === undefined ? check.name : `${check.name} of ${check.output}`,
    ...[check.stable, check.canary, check.limit].map((value) => formatNumber(value)),
    createVerdict(check.verdict),
  ]);
  const details = createElement(
    "details",
    "rollout",
    createElement(
      "summary",
      "heading",
      createElement("h3", "", `${model} ${formatVersion(stable_version)} → ${formatVersion(canary.version)}`),
      createElement("span", "muted", describeShare(rollout)),
      createElement("span", "verdict", createVerdict(analysis.verdict)),
    ),
    createShareBar(rollout),
    createFacts(rollout),
    createTable(["Check", "Stable", "Canary", "Limit", "Result"], checks),
  );
  details.dataset.key = `${model} ${canary.version}`;
  details.open = isOpen;
  return details;
}

export function createRollouts(rollouts) {
  return rollouts.map((rollout) => createRollout(rollout, rollouts.length <= MAX_OPEN_ROLLOUT_COUNT));
}
