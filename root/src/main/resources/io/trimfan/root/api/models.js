// The traffic of each model version.

import { createChip, createTable, formatLossPercent, formatNumber, formatVersion } from "./elements.js";

function getVersionState(status, model, version) {
  const deployment = status.deployments.find((candidate) => candidate.model === model);
  if (version === deployment?.stable_version) return "stable";
  return version === deployment?.canary?.version ? "canary" : "other";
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
