import { createHtml, fillElement, getElement, replaceRows } from "./dom.js";
import { formatEnum, formatMillis, formatPeer } from "./format.js";

const MAX_NAMED_CELLS = 40;
const MAX_TABLE_ROWS = 6;

/**
 * In descending order of severity. The symbols make the grid readable without color.
 * @type {Record<string, {tone: string, symbol: string}>}
 */
const CATEGORIES = {
  unresponsive: { tone: "critical", symbol: "×" },
  throttling: { tone: "critical", symbol: "T" },
  lagging: { tone: "warning", symbol: "!" },
  suspected: { tone: "suspected", symbol: "?" },
  unknown: { tone: "neutral", symbol: "" },
  leaving: { tone: "neutral", symbol: "−" },
  joining: { tone: "neutral", symbol: "+" },
  "in this phase": { tone: "accent pending", symbol: "" },
  "past this phase": { tone: "accent", symbol: "" },
  demoted: { tone: "neutral", symbol: "D" },
  drained: { tone: "neutral", symbol: "d" },
  healthy: { tone: "healthy", symbol: "" },
};
const CATEGORY_NAMES = Object.keys(CATEGORIES);

/** @type {Record<string, string>} */
const ROLE_SYMBOLS = { LEADER: "L", STANDBY: "S" };

const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @type {string | undefined} */
let selectedId;

/** @param {Event} event a click in the grid */
export function toggleSelection({ target }) {
  if (target instanceof HTMLButtonElement) {
    selectedId = target.value === selectedId ? undefined : target.value;
  }
}

/** @param {PageState} state */
export function renderMembers(state) {
  const { members, swap, observer } = state.report.diagnostics;
  const query = /** @type {HTMLInputElement} */ (getElement("filter")).value.trim().toLowerCase();
  const items = members
    .map((summary) => {
      const { member } = summary;
      const isMatch = [formatPeer(member), member.host, member.address].some((text) =>
        text.toLowerCase().includes(query),
      );
      const isDrained =
        summary.role === "DEMOTED" && state.report.settings.drained_hosts.includes(member.host);
      const item = {
        ...summary,
        role: isDrained ? /** @type {const} */ ("DRAINED") : summary.role,
      };
      return { ...item, category: categorizeMember(item, swap !== null), isMatch };
    })
    .sort((a, b) => compareNames(a.member.name, b.member.name));
  const isDense = items.length > MAX_NAMED_CELLS;
  getElement("observer").textContent = observer
    ? `observed by ${observer.name}`
    : "no coordinator answered";
  renderGrid(items, isDense);
  renderLegend(items, isDense);
  renderTable(items);
}

/**
 * @param {MemberSummary} summary
 * @param {boolean} isSwapping
 */
function categorizeMember({ health, role, passed_swap_phase }, isSwapping) {
  if (!health) {
    return "unknown";
  }
  if (health.throttle_cause && health.state !== "UNRESPONSIVE") {
    return "throttling";
  }
  if (health.state !== "HEALTHY") {
    return formatEnum(health.state);
  }
  if (role === "LEARNER") {
    return "joining";
  }
  if (isSwapping) {
    return passed_swap_phase ? "past this phase" : "in this phase";
  }
  return role === "DEMOTED" || role === "DRAINED" ? formatEnum(role) : "healthy";
}

/**
 * Reuses the cells, so that a refresh keeps the focus and an open tooltip.
 * @param {MemberItem[]} items
 * @param {boolean} isDense
 */
function renderGrid(items, isDense) {
  const grid = getElement("grid");
  grid.classList.toggle("dense", isDense);
  if (grid.children.length !== items.length) {
    grid.replaceChildren(...items.map(() => createHtml("button", {})));
  }
  items.forEach(({ member, role, health, category, isMatch }, index) => {
    const { tone, symbol } = CATEGORIES[category];
    const detail = `${symbol ? category : formatEnum(role)} · ${formatMillis(health?.lag_millis)}`;
    const title = `${member.name}: ${detail}`;
    const attributes = {
      class: `cell ${tone} ${isMatch ? "" : "excluded"}`,
      value: member.id,
      title,
      "aria-label": title,
      "aria-pressed": member.id === selectedId,
    };
    const content = isDense
      ? [symbol || ROLE_SYMBOLS[role] || ""]
      : [createHtml("strong", {}, member.name), createHtml("span", {}, detail)];
    fillElement(grid.children[index], attributes, content);
  });
}

/**
 * @param {MemberItem[]} items
 * @param {boolean} isDense
 */
function renderLegend(items, isDense) {
  const entries = Object.entries(CATEGORIES).flatMap(([name, { tone, symbol }]) => {
    const count = items.filter((item) => item.category === name).length;
    const label = `${count} ${name}${isDense && symbol ? ` (${symbol})` : ""}`;
    return count ? [createHtml("span", {}, createHtml("i", { class: `cell ${tone}` }), label)] : [];
  });
  getElement("legend").replaceChildren(...entries, isDense ? "L leader, S standby" : "");
}

/**
 * Lists the selected member, and then the most severe ones that match the filter.
 * @param {MemberItem[]} items
 */
function renderTable(items) {
  /** @param {MemberItem} item */
  const getRank = (item) =>
    item.member.id === selectedId ? -1 : CATEGORY_NAMES.indexOf(item.category);
  const rows = items
    .filter((item) => item.isMatch || item.member.id === selectedId)
    .sort(
      (a, b) =>
        getRank(a) - getRank(b) || (b.health?.lag_millis ?? 0) - (a.health?.lag_millis ?? 0),
    )
    .slice(0, MAX_TABLE_ROWS)
    .map(({ member, role, health, category }) => {
      const texts = [
        formatPeer(member),
        member.address,
        formatEnum(role),
        formatMillis(health?.lag_millis),
      ];
      const state = createHtml("td", { class: CATEGORIES[category].tone }, describeHealth(health));
      return createHtml("tr", {}, ...texts.map((text) => createHtml("td", {}, text)), state);
    });
  replaceRows(getElement("member-rows"), rows);
}

/** @param {MemberSummary["health"]} health */
function describeHealth(health) {
  if (health?.state === "UNRESPONSIVE") {
    return `silent for ${formatMillis(health.silence_millis)}`;
  }
  return health?.throttle_cause
    ? `throttles senders (${formatEnum(health.throttle_cause)})`
    : formatEnum(health?.state ?? "UNKNOWN");
}
