-- wrk requests for the catalog of `bench --workload platform`: half on the hot event, the others by Zipf's law.
-- Arguments: the number of events, the requests per write, a seed, and optionally this thread's requests per second.
local FIRST_EVENT_ID = 1000001
local HOT_SECTION_COUNT = 105
local BATCH_COUNT = 200000
local batches = {}
local index = 0

-- wrk looks for this function after init. A write gets the next free time on a fixed schedule, so the rate does not depend on
-- the latency while a connection is free. Times that are over a second late are skipped.
local function create_delay_function(writes_per_second)
  local ffi = require("ffi")
  ffi.cdef("int gettimeofday(long *time, void *zone);")
  local time = ffi.new("long[2]")
  local next_millis = 0
  return function()
    ffi.C.gettimeofday(time, nil)
    local now_millis = tonumber(time[0]) * 1000 + tonumber(time[1]) / 1000
    next_millis = (next_millis == 0 and now_millis or math.max(next_millis, now_millis - 1000)) + 1000 / writes_per_second
    return math.max(0, math.floor(next_millis - now_millis))
  end
end

function init(arguments)
  local event_count, depth = tonumber(arguments[1]), tonumber(arguments[2])
  math.randomseed(tonumber(arguments[3]))
  if arguments[4] then
    delay = create_delay_function(tonumber(arguments[4]) / depth)
  end
  BATCH_COUNT = math.floor(BATCH_COUNT / depth)
  for batch = 1, BATCH_COUNT do
    local requests = {}
    for position = 1, depth do
      local rank, section = 0, math.random(HOT_SECTION_COUNT) - 1
      if math.random() < 0.5 then
        rank, section = math.min(event_count - 1, math.floor(event_count ^ math.random())), 0
      end
      requests[position] = wrk.format("GET", "/v1/events/" .. (FIRST_EVENT_ID + rank) .. "/sections/" .. section)
    end
    batches[batch] = table.concat(requests)
  end
end

function request()
  index = index % BATCH_COUNT + 1
  return batches[index]
end

function done(summary, latency)
  local errors = summary.errors
  local answered = summary.requests - errors.status
  local error_count = errors.status + errors.connect + errors.read + errors.write + errors.timeout
  io.write(string.format("result %d %d %d %.2f %d\n", answered, answered / summary.duration * 1e6, error_count, latency:percentile(99) / 1000,
    summary.bytes / math.max(1, summary.requests)))
end
