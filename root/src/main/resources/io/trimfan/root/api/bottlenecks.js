// The partition closest to its capacity, the slowest leaf and the slowest stage, each above its runners-up.

import { NO_VALUE, createElement, createMeter, createTable, formatMs, formatShare } from "./elements.js";

const ROW_COUNT = 6;

function createPanel(id, label, name, detail, headings, rows) {
  return createElement(
    "div",
    `panel tile ${id}`,
    createElement("span", "muted", label),
    createElement("strong", "", name ?? NO_VALUE),
    createElement("small", "muted", detail),
    rows.length > 0 ? createTable(headings, rows.slice(0, ROW_COUNT)) : "",
  );
}

function sortDescending(entries, key) {
  return entries.filter((entry) => entry[key] !== null).sort((left, right) => right[key] - left[key]);
}

function createPartitionPanel({ busiest_partition }, partitions) {
  const busiest = sortDescending(sortDescending(partitions, "utilization"), "saturated");
  return createPanel(
    "busiestPartition",
    "Partition closest to its capacity",
    busiest_partition,
    busiest_partition
      ? `Its leaves' threads compute ${formatShare(busiest[0].utilization)} of the time${busiest[0].saturated ? ", and frames queue" : ""}`
      : "No leaf has reported its load",
    ["Partition", "Model", "Leaves", "Busy"],
    busiest.map((entry) => [
      entry.partition,
      entry.model ?? NO_VALUE,
      entry.leaves.filter((leaf) => leaf.utilization !== null).length,
      createMeter(entry),
    ]),
  );
}

function createLeafPanel({ slowest_leaf, median_delay_ms }, partitions) {
  const leaves = partitions.flatMap(({ partition, leaves }) => leaves.map((leaf) => ({ ...leaf, partition })));
  return createPanel(
    "slowestLeaf",
    "Slowest leaf of this root, last 10 s",
    slowest_leaf?.leaf_id,
    slowest_leaf
      ? `${formatMs(slowest_leaf.delay_ms)} besides scoring, and the median leaf ${formatMs(median_delay_ms)}`
      : "No leaf has answered lately",
    ["Leaf", "Partition", "Zone", "Delay"],
    sortDescending(leaves, "delay_ms").map((leaf) => [leaf.leaf_id, leaf.partition, leaf.zone ?? NO_VALUE, formatMs(leaf.delay_ms)]),
  );
}

function createStagePanel({ slowest_stage }, stages) {
  const totalMs = stages.reduce((sum, stage) => sum + stage.tail_mean_ms, 0);
  return createPanel(
    "slowestStage",
    "Slowest stage, last 10 s",
    slowest_stage?.stage,
    slowest_stage ? `${formatMs(slowest_stage.tail_mean_ms)} of the ${formatMs(totalMs)} of the slowest 1%` : "No responses",
    ["Stage", "Mean", "Slowest 1%"],
    stages.map(({ stage, mean_ms, tail_mean_ms }) => [stage, formatMs(mean_ms), formatMs(tail_mean_ms)]),
  );
}

export function createBottlenecks({ bottlenecks, partitions, recent }) {
  return [
    createPartitionPanel(bottlenecks, partitions),
    createLeafPanel(bottlenecks, partitions),
    createStagePanel(bottlenecks, recent.stages),
  ];
}
