// The partitions with their leaves. In a large cluster only the leaves that need attention are labelled.

import { createChip, createElement, createMeter, formatMs, formatShare, formatVersion } from "./elements.js";

const MAX_LABELLED_LEAF_COUNT = 48;
const MAX_LABEL_COUNT_PER_PARTITION = 2;

// A leaf's state, with its style and its label.
const STATES = {
  STABLE: ["stable", "stable"],
  CANARY: ["canary", "canary"],
  OTHER: ["other", "other version"],
  LOADING: ["loading", "loading"],
  LAGGING: ["lagging", "lagging"],
  EJECTED: ["ejected", "ejected"],
  SLOW: ["slow", "slow"],
  NOT_SERVING: ["not_serving", "not serving"],
  LOAD_FAILED: ["load_failed", "load failed"],
  UNRESPONSIVE: ["unresponsive", "not answering"],
  DOWN: ["disconnected", "down"],
  UNKNOWN: ["standby", "unused"],
};
const VERSION_STATES = ["STABLE", "CANARY", "OTHER"];
const LABELLED_STATES = ["SLOW", "LOAD_FAILED", "UNRESPONSIVE"];

const compareNames = new Intl.Collator("en", { numeric: true }).compare;

// Lists the states that occur, with their counts.
export function createLegend(partitions) {
  const leavesByState = Object.groupBy(partitions.flatMap(({ leaves }) => leaves), ({ state }) => state);
  return Object.entries(STATES)
    .filter(([state]) => state in leavesByState)
    .map(([state, [style, label]]) => createChip(style, `${leavesByState[state].length} ${label}`));
}

function describeLeaf(leaf, replica) {
  return [
    `${leaf.leaf_id}: ${STATES[leaf.state][1]}${leaf.version ? `, ${formatVersion(leaf.version)}` : ""}`,
    leaf.note,
    leaf.zone && `zone ${leaf.zone}`,
    replica.address,
    leaf.used ? leaf.delay_ms !== null && `delay ${formatMs(leaf.delay_ms)}` : "not used by this root",
    leaf.utilization !== null && `utilization ${formatShare(leaf.utilization)}`,
    replica.version && `${replica.feature_count} features, signature ${replica.signature_id}`,
  ]
    .filter(Boolean)
    .join("\n");
}

function createLeaf(leaf, replica, isLabelled) {
  const [style, label] = STATES[leaf.state];
  const text = `${leaf.leaf_id} · ${VERSION_STATES.includes(leaf.state) ? formatVersion(leaf.version) : label}`;
  const element = isLabelled ? createChip(style, text) : createElement("span", `chip square ${style}`);
  element.classList.toggle("unused", !leaf.used);
  element.title = describeLeaf(leaf, replica);
  if (!isLabelled) Object.assign(element, { role: "img", ariaLabel: text });
  return element;
}

function createLeaves({ model, leaves }, replicaById, isCompact) {
  if (leaves.length === 0) return [createChip(model ? "disconnected" : "standby", "no leaves")];
  const sorted = leaves.toSorted(
    (left, right) => compareNames(left.zone ?? "", right.zone ?? "") || compareNames(left.leaf_id, right.leaf_id),
  );
  const labelled = sorted.filter(({ state }) => LABELLED_STATES.includes(state)).slice(0, MAX_LABEL_COUNT_PER_PARTITION);
  return sorted.map((leaf, index) => {
    const element = createLeaf(leaf, replicaById.get(leaf.leaf_id), !isCompact || labelled.includes(leaf));
    element.classList.toggle("first-of-zone", isCompact && index > 0 && leaf.zone !== sorted[index - 1].zone);
    return element;
  });
}

export function createPartitions(partitions, status) {
  const replicaById = new Map(
    status.partitions.flatMap(({ replicas }) => replicas.map((replica) => [replica.leaf_id, replica])),
  );
  const isCompact = replicaById.size > MAX_LABELLED_LEAF_COUNT;
  return partitions
    .toSorted((left, right) => compareNames(left.partition, right.partition))
    .map((partition) =>
      createElement(
        "div",
        `partition ${{ UNAVAILABLE: "unavailable", SLOW: "delayed" }[partition.state] ?? ""}`,
        createElement("h3", "", partition.partition),
        createElement("span", "muted", partition.model ?? "no model"),
        partition.utilization === null ? "" : createMeter(partition),
        createElement("div", "replicas", ...createLeaves(partition, replicaById, isCompact)),
      ),
    );
}
