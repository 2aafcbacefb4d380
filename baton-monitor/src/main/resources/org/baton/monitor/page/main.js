import { renderCharts, trackPointer } from "./charts.js";
import { renderComparison } from "./comparison.js";
import { getElement } from "./dom.js";
import { formatTime } from "./format.js";
import { renderGraph } from "./graph.js";
import { renderMembers, toggleSelection } from "./members.js";
import { renderEvents, renderStages, renderSummary, renderSwap } from "./summary.js";

const POLL_INTERVAL_MILLIS = 1000;
const SWAP_POLL_INTERVAL_MILLIS = 250;
const REQUEST_TIMEOUT_MILLIS = 3000;

/** @type {PageState | undefined} */
let lastState;

/** @param {(state: PageState) => void} renderPart */
function renderLastState(renderPart) {
  if (lastState) {
    renderPart(lastState);
  }
}

/** @returns {Promise<PageState>} */
async function fetchState() {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS);
  const response = await fetch(new URL("state", location.href), { signal });
  if (!response.ok) {
    throw new Error((await response.text()).trim());
  }
  return response.json();
}

async function refreshPage() {
  let failure = "";
  try {
    lastState = await fetchState();
    [
      renderSummary,
      renderSwap,
      renderComparison,
      renderMembers,
      renderCharts,
      renderStages,
      renderGraph,
      renderEvents,
    ].forEach(renderLastState);
  } catch (error) {
    const since = lastState ? ` since ${formatTime(lastState.time_millis)}` : "";
    failure = `No data from this member${since}: ${error instanceof Error ? error.message : error}`;
    Object.assign(getElement("verdict"), { className: "neutral", textContent: "unknown" });
    document.title = "no data · Baton";
  }
  Object.assign(getElement("error"), { hidden: !failure, textContent: failure });
  document.querySelector("main")?.classList.toggle("stale", failure !== "");
}

async function pollState() {
  if (!document.hidden) {
    await refreshPage();
  }
  const isSwapping = lastState?.report.diagnostics.swap;
  setTimeout(pollState, isSwapping ? SWAP_POLL_INTERVAL_MILLIS : POLL_INTERVAL_MILLIS);
}

getElement("filter").addEventListener("input", () => renderLastState(renderMembers));
getElement("grid").addEventListener("click", (event) => {
  toggleSelection(event);
  renderLastState(renderMembers);
});
getElement("time-range").addEventListener("change", () => renderLastState(renderCharts));
addEventListener("resize", () => renderLastState(renderCharts));
trackPointer(() => renderLastState(renderCharts));
await pollState();
