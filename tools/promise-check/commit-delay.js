// Lower bounds from the emulated WAN, which delivers no packet before its one-way delay.
import fs from 'node:fs';

const REGIONS_FILE = new URL('../cluster/src/main/resources/io/seatlog/cluster/regions.csv', import.meta.url);
const LINKS = fs
  .readFileSync(REGIONS_FILE, 'utf8')
  .split('\n')
  .map((line) => line.split(','))
  .filter((fields) => fields[3] === 'reference');
const REGIONS = [...new Set(LINKS.flatMap(([from, to]) => [from, to]))];

/** @param {string} from @param {string} to */
function getOneWayDelayMs(from, to) {
  const link = LINKS.find((fields) => fields.includes(from) && fields.includes(to));
  if (!link) throw new Error(`regions.csv has no reference link between ${from} and ${to}`);
  return Number(link[2]) / 2;
}

/**
 * Returns the least time from a submission at `coordinator` until `receiver` can know of three votes. Two are their own.
 * @param {string} coordinator A voter, or a reader, which can forward to any voter.
 * @param {string} receiver @param {string[]} excludedVoters @returns {number}
 */
export function getMinCommitDelayMs(coordinator, receiver, excludedVoters) {
  const voters = REGIONS.filter((voter) => ![coordinator, receiver, ...excludedVoters].includes(voter));
  if (!REGIONS.includes(coordinator))
    return Math.min(...voters.map((voter) => getMinCommitDelayMs(voter, receiver, excludedVoters)));
  return Math.min(...voters.map((voter) => getOneWayDelayMs(coordinator, voter) + getOneWayDelayMs(voter, receiver)));
}
