// Draws status.json. Whatever comes from the server enters the page as a text node, never as markup.
// The charts' history lives here, so a node stores nothing for this page.

const POLL_MILLIS = 2000;
const HISTORY_MILLIS = 15 * 60 * 1000;
const RATE_SAMPLES = 5;
const PAGE_ROWS = 100;
const STATES = ["failed", "copying", "repairing", "pending", "streaming", "live"];
const CELLS = { "#": "copied", "+": "begun", ">": "reading" };

const view = { status: null, history: [], state: "all", tables: PAGE_ROWS, nodes: PAGE_ROWS };
const byId = (id) => document.getElementById(id);
const count = (number) => Math.round(number).toLocaleString("en-US");
const sum = (items, figure) => items.reduce((total, item) => total + figure(item), 0);
const percent = (done, left) => `${Math.floor((100 * done) / Math.max(1, done + left))}%`;

function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

function time(millis) {
  if (millis === null) return "–";
  if (millis < 1000) return `${Math.round(millis)} ms`;
  if (millis < 120e3) return `${(millis / 1000).toFixed(millis < 10e3 ? 1 : 0)} s`;
  return millis < 7200e3 ? `${Math.round(millis / 60e3)} min` : `${(millis / 3600e3).toFixed(1)} h`;
}

function bytes(size) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, size)) / 10));
  return `${(size / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// What a live table gains is no copying, so only tables that were not live count.
function copiedSince(previous, status) {
  const before = new Map(previous.tables.filter((table) => table.state !== "live").map((table) => [table.name, table.copied_rows]));
  return sum(status.tables, (table) => Math.max(0, table.copied_rows - (before.get(table.name) ?? table.copied_rows)));
}

function remember(status) {
  const sample = {
    time: status.time_millis,
    lag: status.lag_millis,
    headroom: status.headroom_bytes,
    changes: status.changes,
    copied: view.status ? view.history.at(-1).copied + copiedSince(view.status, status) : 0,
  };
  const earlier = view.history.at(-RATE_SAMPLES) ?? view.history[0];
  const rate = (field) =>
    earlier && sample.time > earlier.time
      ? (Math.max(0, sample[field] - earlier[field]) * 1000) / (sample.time - earlier.time)
      : null;
  view.history.push({ ...sample, changeRate: rate("changes"), copyRate: rate("copied") });
  view.history = view.history.filter((kept) => sample.time - kept.time < HISTORY_MILLIS);
  view.status = status;
}

function card(id, figure, field, note) {
  const samples = view.history.filter((sample) => sample[field] !== null);
  const values = samples.map((sample) => sample[field]);
  const start = view.history[0].time;
  const span = Math.max(1, view.history.at(-1).time - start);
  const top = Math.max(1, ...values);
  const chart = byId(`${id}-chart`);
  const line = document.createElementNS(chart.namespaceURI, "polyline");
  const point = (sample) => `${(100 * (sample.time - start)) / span},${97 - (92 * sample[field]) / top}`;
  line.setAttribute("points", samples.map(point).join(" "));
  chart.setAttribute("viewBox", "0 0 100 100");
  chart.setAttribute("preserveAspectRatio", "none");
  chart.replaceChildren(line);
  byId(id).textContent = figure;
  byId(`${id}-note`).textContent = values.length ? note(values, `in the last ${time(span)}`) : "";
}

function drawCards(status) {
  const now = view.history.at(-1);
  const left = sum(status.tables, (table) => table.rows_left);
  const live = status.tables.filter((table) => ["live", "streaming"].includes(table.state)).length;
  const tables = `${count(live)} of ${count(status.tables.length)} live`;
  card("copy", left ? percent(sum(status.tables, (table) => table.copied_rows), left) : tables, "copyRate", () =>
    left && now.copyRate ? `${count(now.copyRate)} rows/s, ${time((left / now.copyRate) * 1000)} left` : "");
  const limit = status.copy_limit;
  byId("copy-limit").textContent = limit ? `Bound by the ${limit.part}: ${limit.reason}; ${limit.remedy}` : "";
  card("lag", time(now.lag), "lag", (values, span) => `at most ${time(Math.max(...values))} ${span}`);
  card("changes", now.changeRate === null ? "–" : count(now.changeRate), "changeRate",
    (values, span) => `at most ${count(Math.max(...values))} ${span}`);
  card("headroom", now.headroom === null ? "no known limit" : bytes(now.headroom), "headroom",
    (values, span) => `at least ${bytes(Math.min(...values))} ${span}`);
}

function drawProblems(problems) {
  const list = byId("problems");
  // A screen reader announces every change, so the list is left alone while it is the same.
  if (list.textContent !== problems.join("")) {
    list.replaceChildren(...problems.map((problem) => element("li", "", problem)));
  }
}

// Several nodes may share a host.
function nameOf(node) {
  return `${node.host} (${node.pid})`;
}

function problemsOf(status) {
  const summary = (items, noun, name) =>
    items.slice(0, 1).map((item) =>
      `${name(item)}: ${item.error}` + (items.length > 1 ? ` (${count(items.length)} ${noun} have errors)` : ""));
  return [
    ...status.warnings,
    ...summary(status.tables.filter((table) => table.error), "tables", (table) => table.name),
    ...summary(status.nodes.filter((node) => node.error), "nodes", (node) => `Node ${nameOf(node)}`),
  ];
}

function copyCell(table) {
  if (table.error) return element("td", "failed", table.error);
  const notes = [
    table.map && percent(table.copied_rows, table.rows_left),
    table.scan_percent > 0 && `scanned ${table.scan_percent}%`,
    table.state !== "live" && table.paused && "paused",
    table.waiting && "waiting for transactions open in the source",
    table.recopy_note,
    table.gap && `changes from ${table.gap.from} to ${table.gap.to} may have no events`,
  ];
  const cells = [...table.map].map((cell) => element("i", CELLS[cell] ?? ""));
  const map = cells.length ? element("span", "map", ...cells) : "";
  return element("td", "", map, notes.filter(Boolean).join(", "));
}

function drawRows(id, items, cellsOf) {
  byId(id).replaceChildren(...items.slice(0, view[id]).map((item) => element("tr", "", ...cellsOf(item))));
  const more = byId(`more-${id}`);
  more.hidden = items.length <= view[id];
  more.textContent = `Show more (${count(items.length - view[id])} hidden)`;
}

function drawTables(status) {
  const text = byId("filter").value.trim().toLowerCase();
  const named = status.tables.filter((table) => table.name.toLowerCase().includes(text));
  const inState = (state) => named.filter((table) => state === "all" || table.state === state);
  for (const button of byId("states").children) {
    button.textContent = `${button.value} ${count(inState(button.value).length)}`;
    button.ariaPressed = button.value === view.state;
  }
  const size = (table) => (table.state === "live" ? 0 : table.estimated_rows);
  const shown = inState(view.state).sort(
    (a, b) => STATES.indexOf(a.state) - STATES.indexOf(b.state) || size(b) - size(a));
  const nodes = new Map(status.nodes.map((node) => [node.id, nameOf(node)]));
  drawRows("tables", shown, (table) => [
    element("td", "", table.name),
    element("td", table.state, table.state),
    element("td", "number", count(table.rows)),
    element("td", "number", time(table.lag_millis)),
    element("td", "", nodes.get(table.node) ?? "–"),
    copyCell(table),
  ]);
}

function drawNodes(status) {
  const tables = Map.groupBy(status.tables, (table) => table.node);
  const shown = status.nodes.toSorted((a, b) => !a.error - !b.error || b.roles.length - a.roles.length);
  drawRows("nodes", shown, (node) => [
    element("td", "", node.host),
    element("td", "number", node.pid),
    element("td", "", node.roles.join(", ") || "spare"),
    element("td", "number", count(tables.get(node.id)?.length ?? 0)),
    element("td", "", node.id),
    element("td", "failed", node.error ?? ""),
  ]);
}

function draw() {
  if (!view.status) return;
  byId("name").textContent = view.status.name;
  document.title = `Tidemark ${view.status.name}`;
  drawCards(view.status);
  drawTables(view.status);
  drawNodes(view.status);
}

async function poll() {
  const main = document.querySelector("main");
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(20e3) });
    if (!response.ok) throw new Error(await response.text());
    remember(await response.json());
    draw();
    drawProblems(problemsOf(view.status));
    byId("updated").textContent = `Updated ${new Date().toLocaleTimeString()}`;
    main.classList.remove("stale");
  } catch (failure) {
    drawProblems([`This node gives no status, so the figures below are old. Try another node. (${failure.message.trim()})`]);
    main.classList.add("stale");
  }
  setTimeout(poll, POLL_MILLIS);
}

function onClick(button, change) {
  button.addEventListener("click", () => {
    change();
    draw();
  });
}

for (const state of ["all", ...STATES]) {
  const button = element("button", "", state);
  button.value = state;
  onClick(button, () => (view.state = state));
  byId("states").append(button);
}
for (const id of ["tables", "nodes"]) onClick(byId(`more-${id}`), () => (view[id] *= 4));
byId("filter").addEventListener("input", draw);
poll();
