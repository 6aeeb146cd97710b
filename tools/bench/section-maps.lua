-- wrk requests for the catalog of `bench --workload platform`: half on the hot event, the others by Zipf's law.
-- Arguments: the number of events, the requests per write, and a seed.
local FIRST_EVENT_ID = 1000001
local HOT_SECTION_COUNT = 105
local BATCH_COUNT = 200000
local batches = {}
local index = 0

function init(arguments)
  local event_count, depth = tonumber(arguments[1]), tonumber(arguments[2])
  math.randomseed(tonumber(arguments[3]))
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
