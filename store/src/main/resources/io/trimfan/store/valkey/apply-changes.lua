-- Writes or deletes rows, and returns for each whether it existed (1 or 0).
--
-- KEYS[i]          the key of a row
-- ARGV[i]          a row with the new revision and the groups to replace, or '' to delete the row
-- ARGV[#KEYS + 1]  pairs of 8-byte layout IDs; the first of a pair names the same group as the second
-- ARGV[#KEYS + 2]  the key that exists while SlotMover moves the rows' hash slot, or '' on a standalone server
-- ARGV[#KEYS + 3]  optional: the key of the shard's change log, which is in another hash slot
--
-- A row (see RowFormat) is u8 format version, i64 revision, then per group: i64 layout ID, i32 length, bytes.
local fence = ARGV[#KEYS + 2]
-- While another tool migrates the slot, the call fails for an absent key.
if fence ~= '' and redis.pcall('EXISTS', fence) == 1 then
  return redis.error_reply('TRYAGAIN the hash slot is moving')
end

local aliases = {}
for alias, id in ARGV[#KEYS + 1]:gmatch('(........)(........)') do
  aliases[alias] = id
end

-- Returns the canonical layout ID of the group at offset, and the offset of the next group.
local function readGroup(row, offset)
  local id, length = struct.unpack('<c8I4', row, offset)
  return aliases[id] or id, offset + 12 + length
end

local function mergeRows(old, new)
  local replaced, offset, id = {}, 10
  while offset <= #new do
    id, offset = readGroup(new, offset)
    replaced[id] = true
  end
  offset = 10
  while offset <= #old do
    local start = offset
    id, offset = readGroup(old, offset)
    if not replaced[id] then
      new = new .. old:sub(start, offset - 1)
    end
  end
  return new
end

local MAX_LOG_LENGTH = 1000000
local existed, log = {}, ARGV[#KEYS + 3]
for i, key in ipairs(KEYS) do
  local new = ARGV[i]
  if new == '' then
    existed[i] = redis.call('DEL', key)
  else
    local old = redis.call('GET', key)
    if old and old:byte() ~= new:byte() then
      return redis.error_reply(key .. ' has an unsupported row format version')
    end
    redis.call('SET', key, old and mergeRows(old, new) or new)
    existed[i] = old and 1 or 0
  end
  if log then
    -- This fails if the log's slot has just moved. Readers then find a row command that the log lacks.
    redis.pcall('XADD', log, 'MAXLEN', '~', MAX_LOG_LENGTH, '0-*', 'key', key)
  end
end
return existed
