// Polls v1/overview and renders it.

import { createBottlenecks } from "./bottlenecks.js";
import { createChangeTables, createPublishers, createShards, createZoneTables } from "./cluster.js";
import { createChip, createElement, renderChildren } from "./elements.js";
import { createVersionTables } from "./models.js";
import { createLegend, createPartitions } from "./partitions.js";
import { createRollouts } from "./rollouts.js";
import { createTiles } from "./tiles.js";

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 3000;
const TOKEN_KEY = "trimfan-token";

function createHealthBadge(problems) {
  if (problems.length === 0) return createChip("stable", "healthy");
  return problems[0].severity === "LOSS"
    ? createChip("disconnected", "clients are affected")
    : createChip("ejected", "needs attention");
}

function createProblem({ severity, text }) {
  const label = severity === "LOSS" ? createChip("disconnected", "loss") : createChip("ejected", "warning");
  return createElement("li", "", label, " ", text);
}

function renderOverview(overview) {
  const { status, recent, rollouts, problems, partitions, zones } = overview;
  document.title = `${status.root_id} · trimfan status`;
  renderChildren("identity", [`root ${status.root_id} · cluster ${status.cluster_id}`]);
  renderChildren("health", [createHealthBadge(problems)]);
  renderChildren("problems", problems.map(createProblem));
  document.getElementById("problems").hidden = problems.length === 0;
  renderChildren("tiles", createTiles(recent, status.traffic));
  renderChildren("bottlenecks", createBottlenecks(overview));
  renderChildren("legend", createLegend(partitions));
  renderChildren("partitions", createPartitions(partitions, status), "No partitions.");
  renderChildren("zones", createZoneTables(zones), "No leaf has a zone.");
  renderChildren("shards", createShards(overview.store_shards));
  renderChildren("publishers", createPublishers(overview.index, overview.publisher_ids), "This root uses no publisher.");
  renderChildren("rollouts", createRollouts(rollouts), "No canary is running.");
  renderChildren("changes", createChangeTables(overview.changes), "None, or the registry does not answer.");
  renderChildren("versions", createVersionTables(status, recent), "No model is deployed.");
}

async function pollStatus() {
  const main = document.getElementById("status");
  const errorBanner = document.getElementById("error");
  try {
    const token = sessionStorage.getItem(TOKEN_KEY);
    const response = await fetch("v1/overview", {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
    });
    const needsToken = response.status === 401 || response.status === 403;
    if (response.ok) {
      renderOverview(await response.json());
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
  if (main.hidden || !errorBanner.hidden) renderChildren("health", [createChip("standby", "status unknown")]);
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

document.getElementById("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, document.getElementById("token").value);
  event.target.reset();
});
pollStatus();
