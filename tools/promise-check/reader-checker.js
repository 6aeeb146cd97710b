// Checks what docs/readers.md promises beyond a voter's answers. The other checkers cover the readers' maps and results.
import { createViolation, MAX_READER_AGE_MS } from './history.js';

/** @import {Violations} from './checker.js' */
/** @import {History} from './history.js' */

/** @param {History} history @returns {Violations} */
export function* checkReaders({ readerFaults = [], seatMaps = [], catalog }) {
  for (const { states, ...map } of [...seatMaps, ...(catalog?.sectionMaps ?? [])]) {
    if (map.replica.startsWith('reader-') && map.stalenessMs > MAX_READER_AGE_MS)
      yield createViolation('READER_TOO_OLD', map.endedMs, `${map.replica} answered at an age of ${map.stalenessMs} ms`, map);
  }
  for (const fault of readerFaults.filter(({ recoveredMs }) => recoveredMs === undefined))
    yield createViolation('READER_NOT_RECOVERED', fault.startMs, `${fault.reader} is not current after ${fault.name}`, fault);
}
