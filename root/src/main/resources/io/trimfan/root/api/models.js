// The partitions with their leaves, and the traffic of each model version.

import { createChip, createElement, createTable, formatLossPercent, formatNumber, formatVersion } from "./elements.js";

const STATE_LABELS = {
  stable: "stable",
  canary: "canary",
  other: "other version",
  ejected: "slow",
  unresponsive: "not answering",
  not_serving: "not serving",
  disconnected: "down",
  standby: "unused",
};

export function createLegend() {
  return Object.entries(STATE_LABELS).map(([state, label]) => createChip(state, label));
}

function getVersionState(status, model, version) {
  const deployment = status.deployments.find((candidate) => candidate.model === model);
  if (version === deployment?.stable_version) return "stable";
  return version === deployment?.canary?.version ? "canary" : "other";
}

function createReplica(status, replica) {
  const isServing = replica.health === "SERVING";
  const state = isServing ? getVersionState(status, replica.model, replica.version) : replica.health.toLowerCase();
  const chip = createChip(state, `${replica.leaf_id} · ${isServing ? formatVersion(replica.version) : STATE_LABELS[state]}`);
  chip.title = replica.address;
  if (replica.version) chip.title += `\n${replica.feature_count} features, signature ${replica.signature_id}`;
  return chip;
}

function isUnavailable({ model, replicas }) {
  return model && !replicas.some(({ health }) => health === "SERVING" || health === "EJECTED");
}

function createPartition(status, partition) {
  const replicas = partition.replicas.map((replica) => createReplica(status, replica));
  if (replicas.length === 0) replicas.push(createChip(partition.model ? "disconnected" : "standby", "no leaves"));
  return createElement(
    "div",
    isUnavailable(partition) ? "partition unavailable" : "partition",
    createElement("h3", "", partition.partition),
    createElement("span", "muted", partition.model ?? "no model"),
    createElement("div", "replicas", ...replicas),
  );
}

export function createPartitions(status) {
  return status.partitions
    .toSorted((left, right) => left.partition.localeCompare(right.partition, "en", { numeric: true }))
    .map((partition) => createPartition(status, partition));
}

// A missing result has no version, so it counts for its partition's model.
function formatMissingShare(status, recent, model) {
  const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
  const partitions = status.partitions.filter((entry) => entry.model === model).map((entry) => entry.partition);
  const missingCount = sumValues(
    recent.missing_results.filter(({ partition }) => partitions.includes(partition)).map(({ count }) => count),
  );
  const resultCount = sumValues(
    recent.versions.filter((entry) => entry.model === model).map((entry) => entry.result_count),
  );
  return formatLossPercent(missingCount / (missingCount + resultCount));
}

function createVersionRows(status, recent, { model, stable_version, canary }) {
  const trafficByVersion = new Map(
    recent.versions.filter((entry) => entry.model === model).map((entry) => [entry.version, entry]),
  );
  const versions = new Set([stable_version, canary?.version, ...trafficByVersion.keys()].filter(Boolean));
  return [...versions].map((version, index) => {
    const traffic = trafficByVersion.get(version);
    return [
      model,
      index === 0 ? formatMissingShare(status, recent, model) : "",
      createChip(getVersionState(status, model, version), formatVersion(version)),
      formatNumber(traffic?.result_count ?? 0),
      formatLossPercent(traffic?.unscored_count / traffic?.candidate_count),
      formatNumber(traffic?.latency.p99_ms, " ms"),
      ["p10", "p50", "p90"].map((key) => formatNumber(traffic?.scores?.[key])).join(" / "),
    ];
  });
}

export function createVersionTables(status, recent) {
  const rows = status.deployments.flatMap((deployment) => createVersionRows(status, recent, deployment));
  const headings = ["Model", "Results missing", "Version", "Results", "Unscored", "p99", "Score p10 / p50 / p90"];
  return rows.length > 0 ? [createTable(headings, rows)] : [];
}
