// Polls the controller's placement status and renders it. Text from the cluster is only ever appended as text nodes.

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 3000;
const HISTORY_LENGTH = 150;
const MAX_TABLE_ROWS = 50;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

const formatCount = new Intl.NumberFormat("en").format;
const formatRate = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const formatLatency = (latencyUs) => (latencyUs === null ? "–" : `${(latencyUs / 1000).toFixed(1)} ms`);
const formatSize = (sizeBytes) => `${(sizeBytes / 2 ** 30).toFixed(2)} GiB`;
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

const CHARTS = [
  ["Requests per second", formatRate, { reads: "read_rate", writes: "write_rate" }],
  ["Write latency at the leader", formatLatency, { p50: "write_p50_us", p99: "write_p99_us" }],
  ["Read latency at the leader", formatLatency, { p50: "read_p50_us", p99: "read_p99_us" }],
  ["Rejections per second", formatRate, { rejected: "rejection_rate" }],
];

const COLUMNS = [
  ["Node", (node) => node.id, String],
  ["Zone", (node) => node.zone, String],
  ["Address", (node) => node.address, String],
  ["State", describeNode, String],
  ["Leaders", (node) => node.leader_count, formatCount],
  ["Replicas", (node) => node.replica_count, formatCount],
  ["Size", (node) => node.size_bytes, formatSize],
  ["Reads/s", (node) => node.traffic.read_rate, formatRate],
  ["Writes/s", (node) => node.traffic.write_rate, formatRate],
  ["Write p99", (node) => node.traffic.write_p99_us, formatLatency],
  ["Rejected/s", (node) => node.traffic.rejection_rate, formatRate],
];

const trafficHistory = [];
let nodes = [];
// Until a column is chosen, nodes that need attention come first.
let sortColumn = null;

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function replaceContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

function createCard(title, ...children) {
  return createElement("div", "card", createElement("h2", "", title), ...children);
}

function describeNode(node) {
  const health = node.is_live ? "live" : node.down_for_s > 0 ? `down for ${node.down_for_s} s` : "unknown";
  return node.mode === "active" ? health : `${health}, ${node.mode}`;
}

function getSeverity(node) {
  if (node.down_for_s > 0) return "critical";
  return node.is_live && node.mode === "active" && node.traffic.rejection_rate === 0 ? "good" : "warning";
}

function groupByZone(members) {
  return [...Map.groupBy(members, (node) => node.zone)].sort(([left], [right]) => left.localeCompare(right));
}

function renderBanner(severity, text) {
  Object.assign(document.getElementById("banner"), { className: severity, textContent: text });
  document.title = `zonemeta: ${text}`;
}

function summarizeHealth(status) {
  const isDown = (node) => node.down_for_s > 0;
  const lostZones = groupByZone(status.nodes).filter(([, members]) => members.every(isDown));
  const downCount = status.nodes.filter(isDown).length;
  const problems = [
    ...lostZones.map(([zone]) => `Zone ${zone} is down`),
    downCount > 0 && `${downCount} of ${status.nodes.length} nodes are down`,
    status.unreported_count > 0 && `${formatCount(status.unreported_count)} shards have no reporting leader`,
    status.under_replicated_count > 0 && `${formatCount(status.under_replicated_count)} shards are under-replicated`,
    status.traffic.rejection_rate > 0 && "Requests are being rejected",
  ].filter(Boolean);
  if (problems.length === 0) return ["good", "Healthy"];
  return [lostZones.length + status.unreported_count > 0 ? "critical" : "warning", problems.join(". ")];
}

function renderCounts(status) {
  const createCount = (title, count, severity, detail) =>
    createCard(
      title,
      createElement("div", `value ${count > 0 ? severity : ""}`, formatCount(count)),
      createElement("p", "detail", detail),
    );
  const liveCount = status.nodes.filter((node) => node.is_live).length;
  const unreportedIds = status.unreported_shards.join(", ");
  replaceContent(
    "counts",
    createCount("Live nodes", liveCount, "", `of ${formatCount(status.nodes.length)}`),
    createCount("Shards", status.shard_count + 1, "", "including the controller"),
    createCount("Unavailable", status.unreported_count, "critical", unreportedIds ? `such as ${unreportedIds}` : "shards without a leader"),
    createCount("Under-replicated", status.under_replicated_count, "warning", "shards with a voter down or behind"),
  );
}

function createLine(field, maximum, className) {
  const line = document.createElementNS(SVG_NAMESPACE, "polyline");
  const formatPoint = (traffic, index) =>
    `${HISTORY_LENGTH - trafficHistory.length + index + 1},${98 - (96 * (traffic[field] ?? 0)) / maximum}`;
  line.setAttribute("points", trafficHistory.map(formatPoint).join(" "));
  line.setAttribute("class", className);
  return line;
}

function createChart([title, formatValue, fields]) {
  const series = Object.entries(fields).map(([label, field], index) => [label, field, ["first", "second"][index]]);
  const maximum = Math.max(...trafficHistory.flatMap((traffic) => series.map(([, field]) => traffic[field] ?? 0)));
  const svg = document.createElementNS(SVG_NAMESPACE, "svg");
  svg.setAttribute("viewBox", `0 0 ${HISTORY_LENGTH} 100`);
  svg.setAttribute("preserveAspectRatio", "none");
  svg.append(...series.map(([, field, className]) => createLine(field, maximum || 1, className)));
  const legend = series.map(([label, field, className]) =>
    createElement("span", className, `${label} ${formatValue(trafficHistory.at(-1)[field])}`),
  );
  const scale = `Last ${(HISTORY_LENGTH * POLL_INTERVAL_MS) / 60000} minutes; highest ${formatValue(maximum)}`;
  return createCard(title, createElement("div", "legend", ...legend), svg, createElement("p", "detail", scale));
}

function renderRepair(status) {
  const { settings, move_count, complete_extra_copy_count, under_replicated_count } = status;
  const lines = [`${formatCount(move_count)} replicas are moving.`];
  const children = [];
  if (status.extra_copy_count > 0) {
    lines.push(`${formatCount(complete_extra_copy_count)} shards have a complete third copy in another zone.`);
    const maximum = Math.max(under_replicated_count, status.extra_copy_count);
    children.push(Object.assign(createElement("progress", ""), { max: maximum, value: complete_extra_copy_count }));
  } else if (status.nodes.some((node) => node.down_for_s > 0)) {
    lines.push(`Repair starts after a node has been down for ${settings.node_repair_delay_s} s,`);
    lines.push(`or a zone for ${settings.zone_repair_delay_s} s.`);
  }
  for (const [reason, changes] of Map.groupBy(status.planned_changes, (change) => change.reason)) {
    lines.push(`${changes.length} changes are planned for ${reason.replaceAll("_", " ")}.`);
  }
  if (settings.is_repair_paused) children.push(createElement("p", "warning", "Repair is paused."));
  for (const [cause, blockers] of Map.groupBy(status.blockers, (blocker) => blocker.cause)) {
    const nodeIds = blockers.map((blocker) => blocker.node_id).join(", ");
    children.push(createElement("p", "warning", `Blocked (${cause.replaceAll("_", " ")}): nodes ${nodeIds}`));
  }
  replaceContent("repair", createCard("Repair", createElement("p", "", lines.join(" ")), ...children));
}

function createZone([zone, members]) {
  const createCell = (node) =>
    Object.assign(createElement("span", getSeverity(node)), {
      title: `Node ${node.id} at ${node.address}: ${describeNode(node)}, ${node.leader_count} leaders`,
    });
  const liveCount = members.filter((node) => node.is_live).length;
  const leaderCount = formatCount(sumValues(members, (node) => node.leader_count));
  const requestRate = formatRate(sumValues(members, (node) => node.traffic.read_rate + node.traffic.write_rate));
  const summary = `${liveCount} of ${members.length} nodes live, ${leaderCount} leaders, ${requestRate} requests/s`;
  return createCard(
    `Zone ${zone}`,
    createElement("p", liveCount === 0 ? "critical" : "", summary),
    createElement("div", "grid", ...members.map(createCell)),
  );
}

function compareNodes(left, right) {
  const rankSeverity = (node) => ["good", "warning", "critical"].indexOf(getSeverity(node));
  const getValue = sortColumn?.[1] ?? rankSeverity;
  const [leftValue, rightValue] = [left, right].map((node) => getValue(node) ?? 0);
  if (typeof leftValue === "string") return leftValue.localeCompare(rightValue);
  return sortColumn === COLUMNS[0] ? leftValue - rightValue : rightValue - leftValue;
}

function renderNodes() {
  const filter = document.getElementById("filter").value.trim().toLowerCase();
  const isMatch = (node) =>
    [String(node.id), node.zone.toLowerCase()].includes(filter) ||
    [node.address.toLowerCase(), describeNode(node)].some((text) => text.startsWith(filter));
  const matches = nodes.filter(isMatch).sort(compareNodes);
  const createRow = (node) =>
    createElement("tr", "", ...COLUMNS.map(([name, getValue, formatValue]) =>
      createElement("td", name === "State" ? getSeverity(node) : "", formatValue(getValue(node))),
    ));
  replaceContent("nodes", ...matches.slice(0, MAX_TABLE_ROWS).map(createRow));
  replaceContent("node-count", `${Math.min(matches.length, MAX_TABLE_ROWS)} of ${matches.length} shown`);
}

function renderColumns() {
  const createHeader = (column) => {
    const button = createElement("button", "", column[0]);
    const header = createElement("th", "", button);
    button.addEventListener("click", () => {
      document.querySelector("[aria-sort]")?.removeAttribute("aria-sort");
      header.setAttribute("aria-sort", "other");
      sortColumn = column;
      renderNodes();
    });
    return header;
  };
  replaceContent("columns", ...COLUMNS.map(createHeader));
}

function renderStatus(status) {
  nodes = status.nodes;
  trafficHistory.push(status.traffic);
  trafficHistory.splice(0, trafficHistory.length - HISTORY_LENGTH);
  renderBanner(...summarizeHealth(status));
  renderCounts(status);
  replaceContent("charts", ...CHARTS.map(createChart));
  renderRepair(status);
  replaceContent("zones", ...groupByZone(nodes).map(createZone));
  renderNodes();
  replaceContent("updated", `Updated ${new Date().toLocaleTimeString()}`);
}

// Returns null if the node answers with an error, and throws if it does not answer.
async function callOperation(name) {
  const body = JSON.stringify({ timeout_ms: REQUEST_TIMEOUT_MS });
  const response = await fetch(`v1/${name}`, { method: "POST", body, signal: AbortSignal.timeout(2 * REQUEST_TIMEOUT_MS) });
  return response.ok ? response.json() : null;
}

// `get_status` asks every node, so it needs no controller.
async function describeOutage() {
  const status = await callOperation("get_status");
  if (status === null) return "This node has not joined its cluster";
  const describeZone = ([zone, members]) =>
    `${members.filter((node) => node.is_live).length} of ${members.length} in zone ${zone}`;
  const unavailableCount = status.shards.filter((shard) => shard.leader === null).length;
  return `The controller does not answer this node. Live nodes: ${groupByZone(status.nodes).map(describeZone).join(", ")}. ` +
    `${formatCount(unavailableCount)} of ${formatCount(status.shards.length)} shards have no leader`;
}

async function pollStatus() {
  let status = null;
  try {
    status = await callOperation("get_placement");
    if (status === null) renderBanner("critical", await describeOutage());
  } catch {
    renderBanner("critical", "This node does not answer. Open the dashboard of a node in another zone");
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
  document.querySelector("main").classList.toggle("stale", status === null);
  if (status !== null) renderStatus(status);
}

document.getElementById("filter").addEventListener("input", renderNodes);
renderColumns();
pollStatus();
