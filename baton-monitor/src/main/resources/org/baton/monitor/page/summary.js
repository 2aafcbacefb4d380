import { createHtml, fillElement, getElement, replaceRows } from "./dom.js";
import {
  formatCount,
  formatEnum,
  formatMillis,
  formatNames,
  formatPeer,
  formatTime,
} from "./format.js";

const SWAP_PHASES = ["LOADING", "TRIAL", "ACTIVATION"];
const SWAP_VERBS = {
  SWAP: ["Swapping to", "Swapped to"],
  DRY_RUN: ["Dry run of", "Dry run of"],
  ROLLBACK: ["Rolling back to", "Rolled back to"],
};
const FAILURE_EVENT_KINDS = ["EVICTION", "SWAP_FAILED", "ROLLBACK"];

/** @param {PageState} state */
export function renderSummary(state) {
  const { member, version, status, diagnostics } = state.report;
  const [tone, verdict] = assessGroup(state);
  document.title = `${verdict} · ${state.group} · Baton`;
  getElement("group").textContent = state.group;
  fillElement(getElement("verdict"), { class: tone }, [verdict]);
  getElement("source").textContent =
    `${formatPeer(member)} at ${formatTime(state.time_millis)} · Baton ${version}`;

  const slowest = diagnostics.members
    .toSorted((a, b) => (b.health?.lag_millis ?? 0) - (a.health?.lag_millis ?? 0))
    .at(0);
  const maxLagMillis = slowest?.health?.lag_millis;
  const durability = status.archive.members.length
    ? `${formatCount(status.archive.durable_index)} on disk`
    : "no archive";
  getElement("summary").replaceChildren(
    createTile("members", formatCount(status.view.members.length), `in view ${status.view.id}`),
    createTile("ordered messages", formatCount(status.ordered_index), durability),
    createTile("greatest lag", formatMillis(maxLagMillis), maxLagMillis ? slowest.member.name : ""),
    ...status.modules.map((module) =>
      createTile(formatEnum(module.kind), module.name, describeModule(module)),
    ),
  );
}

/** @param {PageState} state */
export function renderSwap({ report: { status, diagnostics } }) {
  const { swap } = diagnostics;
  if (!swap) {
    const last = status.swaps.at(-1);
    const text = last ? describeLastSwap(last) : "No swap so far";
    getElement("swap").replaceChildren(createHtml("span", { class: "muted" }, text));
    return;
  }
  const voters = diagnostics.members.filter(({ role }) => role !== "LEARNER");
  const passedCount = voters.filter((voter) => voter.passed_swap_phase).length;
  const currentIndex = SWAP_PHASES.indexOf(swap.phase);
  const [pendingVerb, completedVerb] = SWAP_VERBS[swap.mode];
  const verb = swap.phase === "ACTIVATION" ? completedVerb : pendingVerb;
  getElement("swap").replaceChildren(
    createHtml("strong", {}, `${verb} ${swap.changed_names.join(", ")}`),
    ...SWAP_PHASES.map((phase, index) => {
      const value = index < currentIndex ? voters.length : index === currentIndex ? passedCount : 0;
      const bar = createHtml("progress", { value, max: voters.length });
      return createHtml(
        "label",
        { class: "muted" },
        `${formatEnum(phase)} ${value}/${voters.length}`,
        bar,
      );
    }),
  );
}

/** @param {SwapRecord} swap */
function describeLastSwap({ modules, state, reason }) {
  const names = modules.map(({ name, components }) =>
    [name, ...components.map((component) => component.name)].join(" + "),
  );
  // Only a rollback that was not started names no module.
  const subject = names.length > 0 ? `swap: ${names.join(", ")},` : "rollback:";
  return `Last ${subject} ${formatEnum(state)}${reason ? ` (${reason})` : ""}`;
}

/** @param {PageState} state */
export function renderStages(state) {
  const { stages, causes } = state.report.diagnostics.latency;
  getElement("latency-causes").replaceChildren(
    ...causes.map(({ description }) => createHtml("p", { class: "critical" }, description)),
  );
  const rows = stages.map(({ stage, median_millis, worst_millis, worst_host }) =>
    createHtml(
      "tr",
      {},
      createHtml("td", {}, formatEnum(stage)),
      createHtml("td", {}, formatMillis(median_millis)),
      createHtml("td", {}, `${formatMillis(worst_millis)} on ${worst_host}`),
    ),
  );
  replaceRows(getElement("stage-rows"), rows);
}

/** @param {PageState} state */
export function renderEvents(state) {
  const { events, suspicions } = state.report.diagnostics;
  const suspicionEvents = suspicions.map(
    ({ suspect, first_accusers, accuser_count, age_millis }) => {
      const otherCount = accuser_count - first_accusers.length;
      const accusers = formatNames(first_accusers) + (otherCount ? ` and ${otherCount} more` : "");
      return {
        age_millis,
        kind: "SUSPICION",
        text: `${formatPeer(suspect)} was suspected by ${accusers}`,
      };
    },
  );
  const rows = [...events.toReversed(), ...suspicionEvents]
    .sort((a, b) => a.age_millis - b.age_millis)
    .map(({ age_millis, kind, text }) =>
      createHtml(
        "tr",
        {},
        createHtml("td", { class: "muted" }, formatTime(state.time_millis - age_millis)),
        createHtml("td", { class: FAILURE_EVENT_KINDS.includes(kind) ? "critical" : "" }, text),
      ),
    );
  replaceRows(getElement("events"), [...rows, ...createPredecessorRows(state.report)]);
}

/**
 * An evicted process rejoins as a new member, whose own events start afterwards.
 * @param {PageState["report"]} report
 */
function createPredecessorRows({ member, status }) {
  return status.departures
    .filter((it) => !it.voluntary && it.member.address === member.address)
    .toReversed()
    .map((it) =>
      createHtml(
        "tr",
        {},
        createHtml("td", { class: "muted" }, "earlier"),
        createHtml(
          "td",
          { class: "critical" },
          `${formatPeer(it.member)}, the previous member at this address, was removed: ${it.reason}`,
        ),
      ),
    );
}

/**
 * Returns the tone and the text of the most severe condition. It is critical exactly if
 * `baton status` fails.
 * @param {PageState} state
 */
function assessGroup(state) {
  if (state.failure) {
    return ["critical", state.failure];
  }
  if (state.unready_cause) {
    return ["warning", state.unready_cause];
  }
  const { members, latency } = state.report.diagnostics;
  if (members.some(({ health }) => health?.throttle_cause)) {
    return ["warning", "senders are throttled"];
  }
  for (const memberState of ["UNRESPONSIVE", "LAGGING"]) {
    const count = members.filter(({ health }) => health?.state === memberState).length;
    if (count > 0) {
      return ["warning", `${count} ${formatEnum(memberState)}`];
    }
  }
  return latency.causes.length > 0 ? ["warning", "messages are delayed"] : ["healthy", "healthy"];
}

/** @param {ModuleSpec} module */
function describeModule({ artifact_hash, parameters, components }) {
  const origin = artifact_hash ? `jar ${artifact_hash.slice(0, 12)}` : "class path";
  const settings = Object.entries(parameters).map((entry) => entry.join("="));
  return [origin, ...settings, ...components.map(({ name }) => `+${name}`)].join(", ");
}

/**
 * @param {string} label
 * @param {string} value
 * @param {string} detail
 */
function createTile(label, value, detail) {
  return createHtml(
    "div",
    {},
    createHtml("dt", {}, label),
    createHtml("dd", {}, value),
    createHtml("dd", { class: "muted" }, detail),
  );
}
