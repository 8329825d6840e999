// The traffic figures, each with a sparkline of the polls since the page was opened.

import {
  createElement,
  createSvgElement,
  formatBytes,
  formatLossPercent,
  formatMs,
  formatNumber,
  formatPercent,
} from "./elements.js";

const HISTORY_LENGTH = 120;

const samples = [];

function recordSample(recent, totals) {
  const callCount = recent.response_count + recent.failed_count;
  samples.push({
    requestRate: callCount / recent.seconds,
    p99Ms: recent.latency?.p99_ms,
    completeFraction: recent.complete_count / callCount,
    lostFraction: recent.lost_score_count / recent.requested_score_count,
    savedFraction: 1 - totals.sent_bytes / totals.untrimmed_bytes,
  });
  if (samples.length > HISTORY_LENGTH) samples.shift();
}

function createSparkline(key) {
  const finiteSamples = samples.map((sample, x) => ({ x, y: sample[key] })).filter(({ y }) => Number.isFinite(y));
  const svg = createSvgElement("svg", {
    viewBox: `0 0 ${Math.max(1, samples.length - 1)} 1`,
    preserveAspectRatio: "none",
    "aria-hidden": "true",
  });
  if (finiteSamples.length < 2) return svg;
  const maximum = Math.max(Number.MIN_VALUE, ...finiteSamples.map(({ y }) => y));
  const points = finiteSamples.map(({ x, y }) => `${x},${1 - Math.max(0, y) / maximum}`).join(" ");
  svg.append(
    createSvgElement("polygon", { points: `${finiteSamples[0].x},1 ${points} ${finiteSamples.at(-1).x},1` }),
    createSvgElement("polyline", { points }),
  );
  return svg;
}

function createTile(label, sampleKey, formatValue, detail) {
  return createElement(
    "div",
    `panel tile ${sampleKey}`,
    createElement("span", "muted", label),
    createElement("strong", "", formatValue(samples.at(-1)[sampleKey])),
    createElement("small", "muted", detail),
    createSparkline(sampleKey),
  );
}

export function createTiles(recent, totals) {
  recordSample(recent, totals);
  return [
    createTile(
      "Calls per second, last 10 s",
      "requestRate",
      formatNumber,
      `${formatNumber(recent.response_count)} answered, ${formatNumber(recent.failed_count)} failed or refused`,
    ),
    createTile(
      "Complete calls, last 10 s",
      "completeFraction",
      formatPercent,
      `${formatNumber(recent.complete_count)} had every score in time`,
    ),
    createTile(
      "Scores lost, last 10 s",
      "lostFraction",
      formatLossPercent,
      `${formatNumber(recent.lost_score_count)} unscored or in a missing partition`,
    ),
    createTile(
      "Latency p99, last 10 s",
      "p99Ms",
      formatMs,
      `p50 ${formatMs(recent.latency?.p50_ms)}, p90 ${formatMs(recent.latency?.p90_ms)}`,
    ),
    createTile(
      "Bytes saved since start",
      "savedFraction",
      formatPercent,
      `${formatBytes(totals.sent_bytes)} sent of ${formatBytes(totals.untrimmed_bytes)}, ` +
        `${formatNumber(totals.sent_bytes / totals.required_bytes, "×")} required`,
    ),
  ];
}
