// The JSON of /state, as far as the page reads it. The Java records of the same names document it.

interface PageState {
  group: string;
  time_millis: number;
  failure: string | null;
  unready_cause: string | null;
  report: {
    member: Peer;
    version: string;
    status: MemberStatus;
    diagnostics: Diagnostics;
    settings: { drained_hosts: string[] };
  };
  samples: Sample[];
}

interface MemberStatus {
  view: { id: number; members: Peer[] };
  modules: ModuleSpec[];
  ordered_index: number;
  swaps: SwapRecord[];
  departures: { member: Peer; voluntary: boolean; reason: string }[];
  archive: { members: Peer[]; durable_index: number };
}

interface Diagnostics {
  observer: Peer | null;
  members: MemberSummary[];
  suspicions: {
    suspect: Peer;
    first_accusers: Peer[];
    accuser_count: number;
    age_millis: number;
  }[];
  swap: {
    modules: ModuleSpec[];
    phase: string;
    mode: "SWAP" | "DRY_RUN" | "ROLLBACK";
    changed_names: string[];
  } | null;
  modules: ModuleBindings[];
  events: GroupEvent[];
  latency: {
    stages: { stage: string; median_millis: number; worst_millis: number; worst_host: string }[];
    causes: { description: string }[];
  };
}

interface Peer {
  id: string;
  name: string;
  host: string;
  address: string;
}

interface MemberSummary {
  member: Peer;
  /** Only the page sets DRAINED. */
  role: "LEADER" | "STANDBY" | "VOTER" | "DEMOTED" | "DRAINED" | "LEARNER";
  health: {
    state: "HEALTHY" | "LEAVING" | "SUSPECTED" | "LAGGING" | "UNRESPONSIVE";
    lag_millis: number;
    silence_millis: number;
    throttle_cause: string | null;
  } | null;
  passed_swap_phase: boolean;
}

interface ModuleSpec {
  kind: string;
  name: string;
  parameters: Record<string, string>;
  artifact_hash: string;
  components: { name: string }[];
}

interface ModuleBindings {
  name: string;
  state: "FIXED" | "ACTIVE" | "TRIAL" | "RETIRING";
  provided_services: string[];
  intercepted_services: string[];
  required_services: string[];
}

interface SwapRecord {
  modules: ModuleSpec[];
  state: string;
  reason: string;
  comparisons: ModuleComparison[];
}

interface ModuleComparison {
  kind: string;
  duration_millis: number;
  current: ModuleFigures;
  candidate: ModuleFigures;
  uploads: { node: string; current_bytes_per_second: number; candidate_bytes_per_second: number }[];
}

interface ModuleFigures {
  module: string;
  sample_count: number;
  p50_micros: number;
  p99_micros: number;
  cpu_micros_per_second: number;
  frames_per_second: number;
  false_suspicion_count: number;
}

interface GroupEvent {
  age_millis: number;
  kind: string;
  text: string;
  swap: SwapRecord | null;
}

interface Sample {
  time_millis: number;
  messages_per_second: number;
  p50_millis: number | null;
  p99_millis: number | null;
}

// The page's own types.

type Attributes = Record<string, string | number | boolean>;

interface MemberItem extends MemberSummary {
  category: string;
  isMatch: boolean;
}

interface Chart {
  id: string;
  emptyText: string;
  formatTick(value: number): string;
  createScale(maxValue: number): Scale;
  series: Series[];
}

interface Scale {
  ticks: number[];
  toFraction(value: number): number;
}

interface Series {
  key: keyof Sample;
  tone: string;
  formatValue(value: number): string;
}

interface Plot {
  startMillis: number;
  endMillis: number;
  right: number;
  bottom: number;
  ticks: number[];
  toX(millis: number): number;
  toY(value: number): number;
}

interface GraphNode {
  label: string;
  className: string;
  width: number;
  x: number;
  y: number;
  edges: Element[];
}
