import assert from 'node:assert/strict';
import { test } from 'node:test';
import { encodeBytes, encodeInteger, findBytes } from './grpc.js';

test('findBytes skips integer fields', () => {
  const message = Buffer.concat([encodeInteger(11, 1_800_000_000_000_000), encodeBytes(2, Buffer.from('value'))]);

  assert.equal(findBytes(message, 2).toString(), 'value');
  assert.equal(findBytes(message, 3).length, 0);
});
