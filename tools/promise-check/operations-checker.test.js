import { createInterval, testHistory } from './history-fixtures.js';
import { getResourceLimits } from './operations-checker.js';

/** @import {CliCall, Sample} from './history.js' */

const resourceLimits = getResourceLimits(4096, 400_000);
const HEALTHY = {
  replica: 'tokyo',
  atMs: 0,
  rssMib: 3800,
  retainedMib: 1030,
  diskMib: 1500,
  diverged: 0,
  differingPeers: 0,
};

/** @type {[string, string[], Partial<Sample>][]} Tokyo catches up until 3000 ms. */
const SAMPLE_CASES = [
  ['the documented memory and disk use', [], {}],
  ['an RSS above the limit', ['MEMORY_LIMIT'], { rssMib: 4700 }],
  ['instances in a third of the heap', ['MEMORY_LIMIT'], { retainedMib: 1365 }],
  ["instances in a third of a laggard's heap", [], { retainedMib: 1365, atMs: 1000 }],
  [
    "instances in a third of the heap of a laggard's peer",
    ['MEMORY_LIMIT'],
    { retainedMib: 1365, atMs: 1000, replica: 'virginia' },
  ],
  ["a laggard's RSS above the limit", ['MEMORY_LIMIT'], { rssMib: 4700, atMs: 1000 }],
  ['a data directory above the limit', ['DISK_LIMIT'], { diskMib: 3500 }],
  ['a diverged replica', ['DIVERGENCE_REPORTED'], { diverged: 1 }],
  ['a replica with differing peers', ['DIVERGENCE_REPORTED'], { differingPeers: 2 }],
  ['one sample without a metric', [], { retainedMib: undefined }],
  ['a replica that never has a metric', ['NOT_MEASURED'], { diverged: undefined, replica: 'virginia' }],
];
for (const [name, expectedKinds, fields] of SAMPLE_CASES) {
  const samples = [HEALTHY, { ...HEALTHY, atMs: 4000, ...fields }];
  testHistory(name, expectedKinds, { samples, resourceLimits, intervals: [createInterval('catch-up')] });
}

/** @type {[string, string[], Partial<Sample>][]} Tokyo has a slow link until 3000 ms. */
const SLOW_LINK_CASES = [
  ['a slow link that fills the ledger of a source', [], {}],
  ['a slow link that affects only the laggard', ['FAULT_WITHOUT_EFFECT'], { retainedMib: 256 }],
  ['a ledger that fills only after the slow link', ['FAULT_WITHOUT_EFFECT'], { atMs: 4000 }],
];
for (const [name, expectedKinds, fields] of SLOW_LINK_CASES) {
  const samples = [HEALTHY, { ...HEALTHY, replica: 'virginia', ...fields }];
  testHistory(name, expectedKinds, { samples, resourceLimits, intervals: [createInterval('slow-link')] });
}

/** @type {[string, string[], Partial<CliCall>][]} */
const CLI_CASES = [
  ['the expected output and exit code', [], { exitCode: 2, expectedExitCode: 2 }],
  ['a start that is not refused', ['WRONG_CLI_RESULT'], { exitCode: null, expectedExitCode: 2 }],
  ['a status without the expected notice', ['WRONG_CLI_RESULT'], { output: 'tokyo SERVING' }],
];
for (const [name, expectedKinds, fields] of CLI_CASES) {
  const cliCall = {
    command: 'status',
    atMs: 0,
    output: 'tokyo: Waiting for 3 voting peers',
    expectedText: 'Waiting for',
  };
  testHistory(name, expectedKinds, { cliCalls: [{ ...cliCall, ...fields }] });
}
