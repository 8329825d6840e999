-- Returns how many row commands the server has run beyond those in its change log, and the log's last sequence number.
--
-- KEYS[1]  the log: a stream with the IDs 0-1, 0-2, ..., and one entry for each SET or DEL of apply-changes.lua
local ROW_COMMANDS = {'set', 'del', 'unlink', 'mset', 'msetnx', 'rename', 'restore', 'flushall', 'flushdb', 'swapdb'}

local statistics, commandCount = redis.call('INFO', 'commandstats'), 0
for _, name in ipairs(ROW_COMMANDS) do
  commandCount = commandCount + (statistics:match('cmdstat_' .. name .. ':calls=(%d+)') or 0)
end
local entry = redis.call('XREVRANGE', KEYS[1], '+', '-', 'COUNT', 1)[1]
local sequence = entry and tonumber(entry[1]:sub(3)) or 0
return {commandCount - sequence, sequence}
