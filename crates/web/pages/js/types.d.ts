// The JSON that the Rust side sends. `at` and `ends` are indexes into the chart's nodes or switches.

/** A source or a section. */
interface ChartNode {
  id: string;
  x: number;
  y: number;
  source?: boolean;
  /** It is a source whose feeders share a capacity. */
  limited?: boolean;
  kw?: number;
  customers?: number;
}

interface ChartSwitch {
  id: string;
  ends: [number, number];
  kind: "breaker" | "recloser" | "switch";
  tie?: boolean;
  ratingKw?: number;
}

interface Chart {
  /** Only the console has it: the cursor that this revision of the grid began with. */
  edition?: number;
  name: string;
  nodes: ChartNode[];
  switches: ChartSwitch[];
}

type SwitchState =
  | "open"
  | "dead"
  | "frozen"
  | "held"
  | "handle"
  | "opened_elsewhere"
  | "reclosing"
  | "local"
  | "jammed"
  | "cut"
  | "fault_sensor"
  | "voltage_sensor"
  | "manual"
  | "advising"
  | "releasing"
  | "unsure"
  | "noted"
  | "protected";
type NodeState =
  | "faulted"
  | "located"
  | "off"
  | "tagged"
  | "unconfirmed"
  | "load"
  | "refused"
  | "untagging"
  | "reported"
  | "dark"
  | "unknown";

interface Change {
  t: number;
  state: SwitchState | NodeState;
  kind: Item["kind"];
  at: number;
  on: boolean;
  /** For a refusal its sentence and its reason, and for a tag the ids of the switches where it hangs. */
  texts?: string[];
  kw?: number;
  /** Each with its title. */
  notes?: [string, Condition][];
}

/** As `ask status --json` prints it. */
interface Condition {
  kind: string;
  alarm: boolean;
  id: string;
  known: boolean;
  feeder?: string;
  switches?: string[];
  tags?: { whose: string; holder: string | null; since: string | null }[];
  detail: string;
  reason?: string;
  kw?: number;
  customers?: number;
}

interface Note extends Condition {
  title: string;
  item: Item;
  /** Since when this page has had it. */
  t: number;
}

interface Item {
  kind: "node" | "switch";
  at: number;
}

/** One line of the sequence of events. */
interface Line {
  t: number;
  event: string;
  text: string;
  /** Null if it is about the whole fleet, or about something that has left the grid. */
  item: Item | null;
  /** The ids that its "and 9 more" stands for. */
  more?: string[];
}

interface Update {
  cursor: number;
  firstCursor: number;
  /** The trace's time 0, since 1970. */
  zeroMs: number;
  /** The server's clock, and the time on it up to which the picture is complete. */
  clockMs: number;
  pictureMs: number;
  isLive: boolean;
  changes: Change[];
  lines: Line[];
}

/** One controller's view of a switch. It has no position while it is unsure. */
interface Belief {
  at: number;
  position: "open" | "closed" | null;
  version: string | null;
  /** That switch's own controller is silent, so the position is only the last known. */
  silent: boolean;
}

/** Whose tag or stop an order sets or lifts. With none of these it is the unnamed holder's. */
interface Holding {
  holder?: string;
  reference?: string;
  unknown_holders?: boolean;
  no_reclose?: boolean;
}

/** What the user has filled in for the selected order. */
interface Card extends Holding {
  others?: string;
  tie?: string;
  avoid?: string;
  drop?: boolean;
}

interface JobRequest {
  do: "transfer" | "isolate" | "return" | "unload";
  names: string[];
  holder?: string;
  reference?: string;
  drop?: boolean;
  avoid?: string[];
  repaired?: boolean;
}

interface Load {
  sections: string[];
  kw: number;
  customers: number;
}

interface Sheet {
  steps: [order: string, effect: string][];
  summary: string;
  blinks: Load;
  staysDark: Load;
  mark: string | null;
}

interface OrderRequest extends Holding {
  do:
    | "open"
    | "close"
    | "release"
    | "normalize"
    | "tag"
    | "untag"
    | "repaired"
    | "automation_off"
    | "automation_on"
    | "advise_only"
    | "approve";
  switch?: string;
  section?: string;
  /** The switches that are to take an order about a section, if not its whole boundary. */
  at?: string[];
}

/** One press of Operate. */
interface Press {
  id: number;
  /** The time of the picture on which it was selected, and the cursor of the one on which it was operated. */
  selectedMs: number;
  cursor: number;
}

interface Ending {
  outcome: "done" | "partly" | "refused" | "unsent" | "unknown";
  detail?: string;
}

/** Something that can be done to the selected item. */
interface Offer {
  label: string;
  effect: () => string;
  /** Planned work gets the mark of the sheet that was read. */
  operate: (press: Press, card: Card, mark?: string) => Promise<Ending>;
  /** What it asks its user. */
  card?: (keyof Card)[];
  /** Planned work can't be operated before the sheet of this job has been shown. */
  job?: (card: Card) => JobRequest;
  /** The job whose sheet says whether ties could take what this order darkens. */
  instead?: JobRequest;
  /** The holds, tags, modes or faults that it would end. It differs once anybody sets one anew. */
  ends?: () => string;
  /** What the picture shows of an order that was not simply done, given the events since. */
  aftermath?: (lines: Line[], outcome: Ending["outcome"]) => string;
  /** It is trouble that the lab makes, and no operator's order. */
  lab?: boolean;
}

interface Receipt {
  at: number;
  title: string;
  ending?: Ending;
}

interface Step {
  afterMs: number;
  kind: "trip" | "locate" | "open" | "close";
  text: string;
}

interface Story {
  section: string;
  item: Item | null;
  struckMs: number;
  /** What its steps are timed from: its first current. */
  onsetMs: number;
  outcome: string;
  concealment: string | null;
  steps: Step[];
  dark: string[];
}

interface PromiseRow {
  name: string;
  meaning: string;
  held: number;
  broken: number;
  notes: string[];
}

interface Run {
  chart: Chart;
  /** What the page leaves out of a very large run. */
  omissions: string[];
  held: boolean;
  headline: string;
  figures: [string, string][];
  promises: PromiseRow[];
  stories: Story[];
  darkKw: [number, number][];
  endMs: number;
  changes: Change[];
  lines: Line[];
}
