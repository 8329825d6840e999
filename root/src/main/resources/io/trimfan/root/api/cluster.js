// The zones, the feature store, the publishers, and the last changes of deployments.

import { NO_VALUE, createChip, createElement, createMeter, createTable, formatMs, formatNumber, formatVersion } from "./elements.js";

const SHARD_STATES = {
  CURRENT: ["stable", "current"],
  UNPROVEN: ["slow", "changes unproven"],
  UNREACHABLE: ["disconnected", "not answering"],
};
const PUBLISHER_STATES = {
  ACTIVE: ["stable", "active"],
  STANDBY: ["other", "standby"],
  LOADING: ["loading", "loading"],
  LAGGING: ["slow", "lagging"],
  UNREACHABLE: ["disconnected", "not answering"],
};

export function createZoneTables(zones) {
  const formatFaultCount = (count, style) => (count > 0 ? createChip(style, count) : "0");
  const rows = zones.map((zone) => [
    zone.zone,
    zone.leaf_count,
    zone.used_count,
    formatFaultCount(zone.failed_count, "disconnected"),
    formatFaultCount(zone.slow_count, "slow"),
    formatMs(zone.delay_ms),
    zone.utilization === null ? NO_VALUE : createMeter(zone),
  ]);
  return rows.length > 0 ? [createTable(["Zone", "Leaves", "Used", "Failed", "Slow", "Delay", "Busy"], rows)] : [];
}

export function createShards(shards) {
  return shards.map((state, shard) => createChip(SHARD_STATES[state][0], `shard ${shard} · ${SHARD_STATES[state][1]}`));
}

export function createPublishers(index, publisherIds) {
  if (!index?.publishers.length) return [];
  const chips = index.publishers.map(({ address, state }) => {
    const [style, label] = PUBLISHER_STATES[state];
    return Object.assign(createChip(style, `${publisherIds[address] ?? address} · ${label}`), { title: address });
  });
  const text = `This root's index has ${formatNumber(index.row_count)} rows, proven ${formatNumber(index.age_seconds, " s")} ago.`;
  return [...chips, createElement("p", "muted", text)];
}

export function createChangeTables(changes) {
  const rows = changes.map(({ model, entry }) => [
    entry.time.replace("T", " ").replace(/(\.\d+)?Z/, ""),
    model,
    entry.action === "rollback" ? createChip("slow", entry.action) : entry.action,
    formatVersion(entry.stable_version),
    entry.canary_version ? `${formatVersion(entry.canary_version)}, ${formatNumber(entry.canary_percent, "%")}` : NO_VALUE,
    entry.user,
    entry.reason,
  ]);
  return rows.length > 0 ? [createTable(["Time, UTC", "Model", "Change", "Stable", "Canary", "By", "Reason"], rows)] : [];
}
