// PageTest.java runs this with the URL of a member whose group swaps continuously.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const url = process.argv[2];
const executablePath =
  process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({
  executablePath,
  args: ["--disable-gpu", "--disable-quic"],
});
const page = await browser.newPage({ viewport: { width: 1366, height: 768 } });
page.setDefaultTimeout(60_000);
after(() => browser.close());

/**
 * @param {string} selector
 * @param {string | RegExp} hasText
 */
function waitForText(selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor();
}

test("shows a live swap, with names as text and without errors", async () => {
  /** @type {string[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => errors.push(message.text()));
  await page.goto(url);

  await Promise.all([
    waitForText("#swap", /Swapping to phi-accrual.*loading 3\/3/),
    waitForText("#legend", "in this phase"),
    waitForText("#graph g", "phi-accrual (trial)"),
    waitForText("#throughput .marker", "phi-accrual"),
    waitForText("#latency-value", /p99 \d/),
    waitForText("#stage-rows tr", /total.*ms on /),
    waitForText("#comparison-rows tr", /false suspicions\d+/),
    waitForText("#grid .cell", "<img src=x>"),
    waitForText("#events td", "joined: <img src=x>"),
  ]);

  assert.equal(await page.locator("main img").count(), 0);
  assert.deepEqual(errors, []);
});

test("fits 400 members on the screen, and lists the unhealthy one first", async () => {
  /** @type {PageState} */
  const state = await (await fetch(`${url}state`)).json();
  state.report.diagnostics.members = Array.from({ length: 400 }, (_, index) => ({
    member: { ...state.report.member, id: `${index + 1}`, name: `gateway-${index}` },
    role: "VOTER",
    health: {
      state: index === 321 ? "LAGGING" : "HEALTHY",
      lag_millis: 0,
      silence_millis: 0,
      throttle_cause: null,
    },
    passed_swap_phase: false,
  }));
  await page.route("**/state", (route) => route.fulfill({ json: state }));

  await waitForText("#member-rows tr:first-child", /gateway-321.*lagging/);
  const lastCell = page.locator("#grid .cell").nth(399);
  const box = await lastCell.boundingBox();
  assert.ok(box && box.width >= 16 && box.y + box.height <= 768, JSON.stringify(box));
  await lastCell.click();
  await waitForText("#member-rows tr:first-child", "gateway-399");
  await page.getByLabel("Filter members").fill("GATEWAY-12");
  assert.equal(await page.locator("#grid .cell:not(.excluded)").count(), 11);
});

test("does not call a group with a delay healthy", async () => {
  /** @type {PageState} */
  const state = await (await fetch(`${url}state`)).json();
  state.failure = null;
  state.unready_cause = null;
  state.report.diagnostics.members = [];
  state.report.diagnostics.latency.causes = [{ description: "sync: 25.0 of 32.0 ms" }];
  await page.route("**/state", (route) => route.fulfill({ json: state }));

  await waitForText("#verdict", "messages are delayed");
  await waitForText("#latency-causes", "sync: 25.0 of 32.0 ms");
});

test("has a critical verdict exactly if the status command fails", async () => {
  /** @type {PageState} */
  const state = await (await fetch(`${url}state`)).json();
  Object.assign(state, { failure: "the archive of b is failed", unready_cause: null });
  await page.route("**/state", (route) => route.fulfill({ json: state }));
  await waitForText("#verdict.critical", "the archive of b is failed");

  Object.assign(state, { failure: null, unready_cause: "the member is leaving" });
  await waitForText("#verdict.warning", "the member is leaving");
});

/** @param {(report: PageState["report"]) => void} editReport */
async function showEditedState(editReport) {
  /** @type {PageState} */
  const state = await (await fetch(`${url}state`)).json();
  state.report.diagnostics.swap = null;
  editReport(state.report);
  await page.route("**/state", (route) => route.fulfill({ json: state }));
}

test("calls the members of a drained host drained", async () => {
  await page.getByLabel("Filter members").fill("");
  await showEditedState(({ member, diagnostics, settings }) => {
    settings.drained_hosts = [member.host];
    const health = { lag_millis: 0, silence_millis: 0, throttle_cause: null };
    diagnostics.members = [
      {
        member,
        role: "DEMOTED",
        health: { ...health, state: "HEALTHY" },
        passed_swap_phase: false,
      },
    ];
  });

  await waitForText("#legend", "1 drained");
  await waitForText("#member-rows td", "drained");
});

test("names a rollback", async () => {
  await showEditedState(({ diagnostics }) => {
    diagnostics.swap = { modules: [], phase: "ACTIVATION", mode: "ROLLBACK", changed_names: ["x"] };
  });
  await waitForText("#swap", "Rolled back to x");

  await showEditedState(({ status }) => {
    status.swaps = [{ modules: [], state: "REJECTED", reason: "no swap", comparisons: [] }];
  });
  await waitForText("#swap", "Last rollback: rejected (no swap)");
});

test("shows the eviction of the member's predecessor", async () => {
  await showEditedState(({ member, status }) => {
    status.departures = [{ member: { ...member, id: "1" }, voluntary: false, reason: "silent" }];
  });

  await waitForText("#events td", "the previous member at this address, was removed: silent");
});

test("has legible service labels, and the swappable modules on a follower too", async () => {
  await showEditedState(() => {});
  await page.locator("#graph-note").waitFor({ state: "hidden" });
  const height = await page.evaluate(
    () => document.querySelector("#graph text")?.getBoundingClientRect().height ?? 0,
  );
  assert.ok(height >= 11, `the label is ${height} px high`);

  await showEditedState(({ diagnostics }) => {
    diagnostics.modules = diagnostics.modules.filter(({ state }) => state === "FIXED");
  });
  await waitForText("#graph-note", "run on the delegate");
  await waitForText("#graph g.accent", "phi-accrual");
});

test("marks its data as stale when the member stops answering", async () => {
  await page.route("**/state", (route) => route.abort());

  await waitForText("#error", "No data from this member since");
  await waitForText("#verdict", "unknown");
});
