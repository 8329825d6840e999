// Polls v1/status and renders it. Every string from the server becomes a text node, never markup.

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 5000;
const HISTORY_LENGTH = 120;
const TOKEN_KEY = "trimfan-token";
const NO_VALUE = "–";
const STATE_LABELS = {
  stable: "stable",
  canary: "canary",
  other: "other version",
  ejected: "ejected",
  not_serving: "not serving",
  disconnected: "down",
  standby: "standby",
};

const samples = [];
let previousPoll = null;

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

// Keeps unchanged nodes, so that a refresh does not close a tooltip or clear a selection.
function renderChildren(id, children, emptyText = "") {
  const current = document.getElementById(id);
  const next = current.cloneNode(false);
  next.append(...(children.length > 0 ? children : [createElement("span", "muted", emptyText)]));
  if (!next.isEqualNode(current)) current.replaceChildren(...next.childNodes);
}

function formatNumber(value, suffix = "") {
  if (!Number.isFinite(value)) return NO_VALUE;
  const options = Math.abs(value) >= 100 ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: 3 };
  return value.toLocaleString("en-US", options) + suffix;
}

// Rounds down, so that 100% means all.
function formatPercent(fraction) {
  return Number.isFinite(fraction) ? `${Math.floor(fraction * 10000 + 1e-9) / 100}%` : NO_VALUE;
}

function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, Math.abs(byteCount))) / 3));
  return formatNumber(byteCount / 1000 ** exponent, ` ${units[exponent]}`);
}

function recordSample(traffic) {
  const timeMs = performance.now();
  // A smaller total means that the root has restarted.
  if (previousPoll && traffic.request_count >= previousPoll.traffic.request_count) {
    const getIncrease = (key) => traffic[key] - previousPoll.traffic[key];
    const requestCount = getIncrease("request_count");
    samples.push({
      requestRate: (1000 * requestCount) / (timeMs - previousPoll.timeMs),
      completeFraction: getIncrease("complete_count") / requestCount,
      p99Ms: requestCount > 0 ? traffic.latency_ms.p99 : NaN,
      savedFraction: 1 - getIncrease("sent_bytes") / getIncrease("untrimmed_bytes"),
    });
    if (samples.length > HISTORY_LENGTH) samples.shift();
  }
  previousPoll = { timeMs, traffic };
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

function createTile(label, value, detail, sampleKey) {
  return createElement(
    "div",
    "panel tile",
    createElement("span", "muted", label),
    createElement("strong", "", value),
    createElement("small", "muted", detail),
    createSparkline(sampleKey),
  );
}

function createTiles(traffic) {
  const latency = traffic.request_count > 0 ? traffic.latency_ms : {};
  return [
    createTile(
      "Requests per second",
      formatNumber(samples.at(-1)?.requestRate),
      `${formatNumber(traffic.request_count)} answered, ${formatNumber(traffic.refused_count)} refused`,
      "requestRate",
    ),
    createTile(
      "Latency, p99",
      formatNumber(latency.p99, " ms"),
      `p50 ${formatNumber(latency.p50, " ms")}, p90 ${formatNumber(latency.p90, " ms")}`,
      "p99Ms",
    ),
    createTile(
      "Complete since start",
      formatPercent(traffic.complete_count / traffic.request_count),
      `${formatNumber(traffic.request_count - traffic.complete_count)} incomplete`,
      "completeFraction",
    ),
    createTile(
      "Bytes saved since start",
      formatPercent(1 - traffic.sent_bytes / traffic.untrimmed_bytes),
      `${formatBytes(traffic.sent_bytes)} sent of ${formatBytes(traffic.untrimmed_bytes)}, ` +
        `${formatNumber(traffic.sent_bytes / traffic.required_bytes, "×")} required`,
      "savedFraction",
    ),
  ];
}

function createChip(state, text) {
  return createElement("span", `chip ${state}`, text);
}

function getVersionState(status, model, version) {
  const deployment = status.deployments.find((candidate) => candidate.model === model);
  if (version === deployment?.stable_version) return "stable";
  return version === deployment?.canary?.version ? "canary" : "other";
}

function createReplica(status, replica) {
  const state =
    replica.health === "SERVING"
      ? getVersionState(status, replica.model, replica.version)
      : replica.health.toLowerCase();
  const chip = createChip(state, state === "disconnected" || !replica.version ? STATE_LABELS[state] : replica.version);
  chip.title = `${replica.leaf_id} at ${replica.address}: ${STATE_LABELS[state]}`;
  if (replica.version) {
    chip.title += `\n${replica.model} version ${replica.version}, ${replica.feature_count} features`;
    chip.title += `\nsignature ${replica.signature_id}`;
  }
  return chip;
}

function createPartition(status, { partition, model, replicas }) {
  const isUnavailable = model && !replicas.some((replica) => replica.health === "SERVING");
  return createElement(
    "div",
    isUnavailable ? "partition unavailable" : "partition",
    createElement("h3", "", partition),
    createElement("span", "muted", model ?? "no model"),
    createElement("div", "replicas", ...replicas.map((replica) => createReplica(status, replica))),
  );
}

function createVersionTable(status, versions) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const rows = versions.map(({ model, version }) => {
    const traffic = status.versions.find((entry) => entry.model === model && entry.version === version);
    const scores = traffic?.candidate_count > traffic?.unscored_count ? traffic.scores : {};
    return createRow("td", [
      createElement("span", "", `${model} `, createChip(getVersionState(status, model, version), version)),
      formatNumber(traffic?.request_count ?? 0),
      formatNumber(traffic?.latency_ms.p99, " ms"),
      formatNumber((100 * traffic?.unscored_count) / traffic?.candidate_count, "%"),
      [scores.p10, scores.p50, scores.p90].map((score) => formatNumber(score)).join(" / "),
    ]);
  });
  const header = createRow("th", ["Version", "Results", "p99", "Unscored", "Score p10 / p50 / p90"]);
  return createElement("table", "", header, ...rows);
}

function createRollout(status, deployment) {
  const replicas = status.partitions
    .filter((partition) => partition.model === deployment.model)
    .flatMap((partition) => partition.replicas)
    .filter((replica) => replica.health !== "STANDBY");
  const canaryCount = replicas.filter((replica) => replica.version === deployment.canary.version).length;
  const share = createElement("div", "");
  share.style.width = `${(100 * canaryCount) / Math.max(1, replicas.length)}%`;
  const summary = `canary on ${canaryCount} of ${replicas.length} leaves, ${deployment.canary.percent}% requested`;
  return createElement(
    "div",
    "rollout",
    createElement("div", "heading", createElement("h3", "", deployment.model), createElement("span", "muted", summary)),
    createElement("div", "bar", share),
    createVersionTable(status, listVersions(deployment)),
  );
}

function listVersions({ model, stable_version, canary }) {
  return [stable_version, canary?.version].filter(Boolean).map((version) => ({ model, version }));
}

function renderStatus(status) {
  recordSample(status.traffic);
  document.title = `${status.root_id} · trimfan status`;
  renderChildren("identity", [`root ${status.root_id} · cluster ${status.cluster_id}`]);
  renderChildren("badges", [
    status.ready ? createChip("stable", "ready") : createChip("disconnected", "not ready"),
    status.registry_connected ? createChip("stable", "registry up") : createChip("ejected", "registry lost"),
  ]);
  renderChildren("tiles", createTiles(status.traffic));
  const partitions = status.partitions
    .toSorted((left, right) => left.partition.localeCompare(right.partition, "en", { numeric: true }))
    .map((partition) => createPartition(status, partition));
  renderChildren("partitions", partitions, "No partitions.");
  const rollouts = status.deployments.filter(({ canary }) => canary).map((entry) => createRollout(status, entry));
  renderChildren("rollouts", rollouts, "No canary is running.");
  const versions = status.deployments.flatMap(listVersions);
  renderChildren("versions", versions.length > 0 ? [createVersionTable(status, versions)] : [], "No model is deployed.");
}

async function pollStatus() {
  const main = document.getElementById("status");
  const errorBanner = document.getElementById("error");
  try {
    const token = sessionStorage.getItem(TOKEN_KEY);
    const response = await fetch("v1/status", {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
    });
    const needsToken = response.status === 401 || response.status === 403;
    if (response.ok) {
      renderStatus(await response.json());
    } else if (!needsToken) {
      throw new Error(`HTTP status ${response.status}`);
    }
    document.getElementById("login").hidden = !needsToken;
    main.hidden = needsToken;
    errorBanner.textContent = needsToken && token ? "The root rejected this token." : "";
  } catch (error) {
    errorBanner.textContent = `The status request failed, so this page is out of date: ${error.message}`;
  }
  errorBanner.hidden = !errorBanner.textContent;
  main.classList.toggle("stale", !errorBanner.hidden);
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

document.getElementById("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, document.getElementById("token").value);
  event.target.reset();
});
renderChildren("legend", Object.entries(STATE_LABELS).map(([state, label]) => createChip(state, label)));
pollStatus();
