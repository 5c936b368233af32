// Polls the controller, or the nodes while it cannot answer, and renders the status.
// Text from the cluster is only ever appended as text nodes.

const POLL_INTERVAL_MS = 2000;
// Each poll of the hot keys goes to every node.
const HOT_KEY_INTERVAL_MS = 10_000;
const MAX_HOT_ROWS = 10;
const REQUEST_TIMEOUT_MS = 3000;
const HISTORY_DURATION_MS = 5 * 60_000;
const CHART_WIDTH = 1000;
const UNKNOWN = "–";
const VOTER_COUNT = 3;
const MAX_NAMED_SHARDS = 8;
const MAX_TABLE_ROWS = 50;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

// A value is null or undefined while it is unknown.
const allowUnknown = (format) => (value) => (Number.isFinite(value) ? format(value) : UNKNOWN);
const formatCount = allowUnknown(new Intl.NumberFormat("en").format);
const formatRate = allowUnknown(new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format);
const formatLatency = allowUnknown((latencyUs) => `${(latencyUs / 1000).toFixed(1)} ms`);
const formatSize = allowUnknown((sizeBytes) => `${(sizeBytes / 2 ** 30).toFixed(2)} GiB`);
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

// Each sample has `timeMs` and `traffic`, which is null without the controller's reports.
let trafficHistory = [];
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

// `down_for_s` is 0 while the state is unknown, and null if only the duration is.
function isDown(node) {
  return !node.is_live && node.down_for_s !== 0;
}

function describeNode(node) {
  const duration = node.down_for_s > 0 ? ` for ${node.down_for_s} s` : "";
  const health = node.is_live ? "live" : isDown(node) ? `down${duration}` : "unknown";
  return node.mode === "active" ? health : `${health}, ${node.mode}`;
}

function getSeverity(node) {
  if (isDown(node)) return "critical";
  return node.is_live && node.mode === "active" && !node.traffic.rejection_rate ? "good" : "warning";
}

function groupByZone(members) {
  return [...Map.groupBy(members, (node) => node.zone)].sort(([left], [right]) => left.localeCompare(right));
}

function renderBanner(severity, text) {
  Object.assign(document.getElementById("banner"), { className: severity, textContent: text });
  document.title = `zonemeta: ${text}`;
}

function summarizeHealth(status) {
  const lostZones = groupByZone(status.nodes).filter(([, members]) => members.every(isDown));
  const downCount = status.nodes.filter(isDown).length;
  const problems = [
    status.problem,
    ...lostZones.map(([zone]) => `Zone ${zone} is down`),
    downCount > 0 && `${downCount} of ${status.nodes.length} nodes are down`,
    status.unreported_count > 0 && `${formatCount(status.unreported_count)} of ${formatCount(status.shard_count + 1)} shards have no leader`,
    status.under_replicated_count > 0 && `${formatCount(status.under_replicated_count)} shards are under-replicated`,
    status.traffic?.rejection_rate > 0 && "Requests are being rejected",
  ].filter(Boolean);
  if (problems.length === 0) return ["good", "Healthy"];
  return [status.problem || lostZones.length + status.unreported_count > 0 ? "critical" : "warning", problems.join(". ")];
}

function renderCounts(status) {
  const createCount = (title, count, severity, detail) =>
    createCard(
      title,
      createElement("div", `value ${count > 0 ? severity : ""}`, formatCount(count)),
      createElement("p", "detail", detail),
    );
  const liveCount = status.nodes.filter((node) => node.is_live).length || null;
  const unreportedIds = status.unreported_shards.join(", ");
  replaceContent(
    "counts",
    createCount("Live nodes", liveCount, "", `of ${formatCount(status.nodes.length)}`),
    createCount("Shards", status.shard_count + 1, "", "including the controller"),
    createCount("Unavailable", status.unreported_count, "critical", unreportedIds ? `such as ${unreportedIds}` : "shards without a leader"),
    createCount("Under-replicated", status.under_replicated_count, "warning", "shards with a voter down or behind"),
  );
}

function createShape(tag, attributes) {
  const shape = document.createElementNS(SVG_NAMESPACE, tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  return shape;
}

function computeX({ timeMs }) {
  return CHART_WIDTH * (1 - (trafficHistory.at(-1).timeMs - timeMs) / HISTORY_DURATION_MS);
}

function createLine(field, maximum, className) {
  const formatStep = (sample, index) => {
    if (sample.traffic === null) return "";
    const command = trafficHistory[index - 1]?.traffic ? "L" : "M";
    return `${command}${computeX(sample)},${98 - (96 * (sample.traffic[field] ?? 0)) / maximum}`;
  };
  return createShape("path", { d: trafficHistory.map(formatStep).join(""), class: className });
}

// Shades the time up to each sample without traffic.
function createGaps() {
  return trafficHistory.flatMap((sample, index) => {
    if (sample.traffic !== null) return [];
    const x = computeX(trafficHistory[index - 1] ?? { timeMs: sample.timeMs - POLL_INTERVAL_MS });
    return createShape("rect", { class: "gap", x, width: computeX(sample) - x, height: 100 });
  });
}

function createChart([title, formatValue, fields]) {
  const series = Object.entries(fields).map(([label, field], index) => [label, field, ["first", "second"][index]]);
  const maximum = Math.max(...trafficHistory.flatMap(({ traffic }) => series.map(([, field]) => traffic?.[field] ?? 0)));
  const svg = createShape("svg", { viewBox: `0 0 ${CHART_WIDTH} 100`, preserveAspectRatio: "none" });
  const gaps = createGaps();
  svg.append(...gaps, ...series.map(([, field, className]) => createLine(field, maximum || 1, className)));
  const legend = series.map(([label, field, className]) =>
    createElement("span", className, `${label} ${formatValue(trafficHistory.at(-1).traffic?.[field])}`),
  );
  const scale = `Last ${HISTORY_DURATION_MS / 60000} minutes; highest ${formatValue(maximum)}` +
    (gaps.length > 0 ? "; shaded: no data" : "");
  return createCard(title, createElement("div", "legend", ...legend), svg, createElement("p", "detail", scale));
}

function renderRepair(status) {
  if (!status.settings) {
    return replaceContent("repair", createCard("Repair", createElement("p", "detail", "Unknown without the controller.")));
  }
  const { settings, move_count, complete_extra_copy_count, under_replicated_count } = status;
  const lines = [`${formatCount(move_count)} replicas are moving.`];
  const children = [];
  if (status.extra_copy_count > 0) {
    lines.push(`${formatCount(complete_extra_copy_count)} shards have a complete third copy in another zone.`);
    const maximum = Math.max(under_replicated_count, status.extra_copy_count);
    children.push(Object.assign(createElement("progress", ""), { max: maximum, value: complete_extra_copy_count }));
  } else if (status.nodes.some(isDown)) {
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
      title: `Node ${node.id} at ${node.address}: ${describeNode(node)}, ${formatCount(node.leader_count)} leaders`,
    });
  const liveCount = members.filter((node) => node.is_live).length;
  const leaderCount = formatCount(sumValues(members, (node) => node.leader_count));
  const requestRate = formatRate(sumValues(members, (node) => node.traffic.read_rate + node.traffic.write_rate));
  const summary = `${liveCount === 0 && !members.some(isDown) ? UNKNOWN : liveCount} of ${members.length} nodes live, ${leaderCount} leaders, ${requestRate} requests/s`;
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
  // An ID or a zone must not also select every address and state that contains its characters.
  const isExactMatch = (node) => [String(node.id), node.zone, node.address].some((text) => text.toLowerCase() === filter);
  const isPartialMatch = (node) => [node.zone, node.address, describeNode(node)].some((text) => text.toLowerCase().includes(filter));
  const matches = nodes.filter(nodes.some(isExactMatch) ? isExactMatch : isPartialMatch).sort(compareNodes);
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
  const timeMs = Date.now();
  trafficHistory = trafficHistory.filter((sample) => timeMs - sample.timeMs <= HISTORY_DURATION_MS);
  trafficHistory.push({ timeMs, traffic: status.traffic });
  renderBanner(...summarizeHealth(status));
  renderCounts(status);
  replaceContent("charts", ...CHARTS.map(createChart));
  renderRepair(status);
  replaceContent("zones", ...groupByZone(nodes).map(createZone));
  renderNodes();
  replaceContent("updated", `Updated ${new Date().toLocaleTimeString()}`);
}

// Escapes the characters that are invisible, or that reorder the text around them.
function escapeControls(text) {
  return text.replace(/[\p{Cc}\p{Bidi_Control}\u2028\u2029]/gu, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);
}

// A column has its title and a function that formats a row. The first `nameCount` columns are users' text.
function createHotTable(rows, nameCount, columns) {
  const createRow = (tag, getText) =>
    createElement("tr", "", ...columns.map((column, index) => createElement(tag, index < nameCount ? "name" : "", getText(column))));
  const header = createElement("thead", "", createRow("th", ([title]) => title));
  const body = createElement("tbody", "", ...rows.slice(0, MAX_HOT_ROWS).map((row) => createRow("td", ([, format]) => format(row))));
  return createElement("div", "table", createElement("table", "", header, body));
}

function renderHotKeys({ error, window_s, buckets, keys, missing_nodes }) {
  if (error) {
    replaceContent("hot-tables");
    return replaceContent("hot-note", error.code === "permission_denied" ? "Only for the administrator role" : error.message);
  }
  const buildRateColumn = (title, field) => [title, (row) => formatRate(row[field] / window_s)];
  const bucketColumn = ["Bucket", (row) => row.bucket ?? `(ID ${row.bucket_id})`];
  const rateColumns = [buildRateColumn("Reads/s", "read_count"), buildRateColumn("Writes/s", "write_count")];
  replaceContent(
    "hot-tables",
    createHotTable(buckets, 1, [bucketColumn, ...rateColumns, buildRateColumn("Scans/s", "scan_count"), buildRateColumn("Rejected/s", "rejection_count")]),
    createHotTable(keys, 2, [bucketColumn, ["Key", (row) => escapeControls(row.key)], ...rateColumns, ["Node", (row) => row.node_id], ["Shard", (row) => row.shard_id]]),
  );
  const omission = missing_nodes.length > 0 ? `, without ${missing_nodes.length} nodes that did not answer` : "";
  replaceContent("hot-note", `Estimated from samples of the last ${window_s} s${omission}`);
}

// Throws if the node does not answer.
function sendRequest(name) {
  const body = JSON.stringify({ timeout_ms: REQUEST_TIMEOUT_MS });
  return fetch(`v1/${name}`, { method: "POST", body, signal: AbortSignal.timeout(2 * REQUEST_TIMEOUT_MS) });
}

async function pollHotKeys() {
  if (!document.hidden) {
    const result = sendRequest("get_hot_keys").then((response) => response.json());
    renderHotKeys(await result.catch(() => ({ error: { message: "This node does not answer" } })));
  }
  setTimeout(pollHotKeys, document.hidden ? POLL_INTERVAL_MS : HOT_KEY_INTERVAL_MS);
}

// Returns null if the node answers with an error, and throws if it does not answer.
async function callOperation(name) {
  const response = await sendRequest(name);
  return response.ok ? response.json() : null;
}

// Returns a status that claims nothing beyond the registry. Modes change rarely, so they stay as last reported.
function buildUnknownStatus(registry, problem) {
  const modes = new Map(nodes.map((node) => [node.id, node.mode]));
  const describe = ({ id, zone, address }) =>
    ({ id, zone, address, mode: modes.get(id) ?? "active", is_live: false, down_for_s: 0, traffic: {} });
  return { problem, nodes: registry.map(describe), traffic: null, unreported_shards: [] };
}

// `get_status` asks the nodes, so it needs no controller.
async function surveyNodes(problem) {
  const survey = await callOperation("get_status");
  if (survey === null) return buildUnknownStatus(nodes, "This node does not reach its cluster");
  const status = buildUnknownStatus(survey.nodes, problem);
  const shards = [survey.controller, ...survey.shards];
  const ledShards = Map.groupBy(shards, (shard) => shard.leader);
  const replicas = Map.groupBy(shards.flatMap((shard) => [...new Set([...shard.voters, ...shard.learners])]), (id) => id);
  const liveIds = new Set(survey.nodes.filter((node) => node.is_live).map((node) => node.id));
  const isUnderReplicated = (shard) =>
    shard.voters.filter((id) => liveIds.has(id) && !shard.learners.includes(id)).length < VOTER_COUNT;
  const leaderless = ledShards.get(null) ?? [];
  const addSurvey = (node) => ({
    ...node,
    is_live: liveIds.has(node.id),
    down_for_s: null,
    leader_count: ledShards.get(node.id)?.length ?? 0,
    replica_count: replicas.get(node.id)?.length ?? 0,
  });
  return {
    ...status,
    nodes: status.nodes.map(addSurvey),
    shard_count: survey.shards.length,
    unreported_count: leaderless.length,
    unreported_shards: leaderless.slice(0, MAX_NAMED_SHARDS).map((shard) => shard.id),
    under_replicated_count: shards.filter(isUnderReplicated).length,
  };
}

async function fetchStatus() {
  try {
    const status = await callOperation("get_placement");
    if (status === null) return await surveyNodes("The controller does not answer this node");
    return status.is_awaiting_reports ? await surveyNodes(null) : status;
  } catch {
    return buildUnknownStatus(nodes, "This node does not answer. Open the dashboard of a node in another zone");
  }
}

async function pollStatus() {
  const status = await fetchStatus();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
  renderStatus(status);
}

const filterInput = document.getElementById("filter");
filterInput.value = new URLSearchParams(location.search).get("filter") ?? "";
filterInput.addEventListener("input", renderNodes);
renderColumns();
pollStatus();
pollHotKeys();
