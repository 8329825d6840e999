-- Replaces each entity that is still as its writer read it, and returns for each whether it did (1 or 0).
--
-- KEYS[1]  the sorted set of row keys by expiry time
-- KEYS[2]  the key that exists while the store is fenced. The result is then empty.
-- KEYS[3]  the mark of a move. The result is also empty while its first byte is that of PAUSED or MOVED.
--          Then per entity: the keys of its row, its metadata and its lease.
-- ARGV[1]  the writer's ticket, a number that is lower for a commit that began earlier
-- ARGV[2]  the duration of a lease in milliseconds
-- ARGV[3]  'true' if the server may evict keys
--          Then per entity: the expected row header (format version and revision), the expected metadata, the new row,
--          the new metadata, and the expiry time. An empty string stands for none.
--
-- A writer that finds an entity changed takes its lease, which keeps later commits off the entity until the writer's next
-- attempt. Otherwise a slow writer would never win against a stream of fast ones.
--
-- A server may evict only one of an entity's two keys. So there, both have a time to live, which marks each as one of two. It
-- never elapses, because the row's key holds all groups. Its size tells it from any other time to live, and it counts under every
-- policy, since that may have changed. See read-entities.lua.
local NEVER_MILLIS = '9000000000000000'
local PAUSED, MOVED = 2, 3
local evicts = ARGV[3] == 'true'

local function deleteOrphan(key, otherKey)
  if redis.call('PTTL', key) > 1e15 and redis.call('EXISTS', otherKey) == 0 then
    redis.call('DEL', key)
  end
end

local function storeValue(key, old, new)
  if new ~= '' then
    redis.call('SET', key, new)
  elseif old ~= '' then
    redis.call('DEL', key)
  end
end

local phase = string.byte(redis.call('GET', KEYS[3]) or '')
if redis.call('EXISTS', KEYS[2]) == 1 or phase == PAUSED or phase == MOVED then
  return {}
end

local replaced = {}
for i = 1, (#ARGV - 3) / 5 do
  local rowKey, metadataKey, leaseKey = unpack(KEYS, 3 * i + 1, 3 * i + 3)
  local oldHeader, oldMetadata, row, metadata, expiry = unpack(ARGV, 5 * i - 1, 5 * i + 3)
  deleteOrphan(rowKey, metadataKey)
  deleteOrphan(metadataKey, rowKey)
  local lease = redis.call('GET', leaseKey)
  if lease and tonumber(lease) < tonumber(ARGV[1]) then
    replaced[i] = 0
  elseif redis.call('GETRANGE', rowKey, 0, 8) ~= oldHeader or (redis.call('GET', metadataKey) or '') ~= oldMetadata then
    redis.call('SET', leaseKey, ARGV[1], 'PX', ARGV[2])
    replaced[i] = 0
  else
    if lease == ARGV[1] then
      redis.call('DEL', leaseKey)
    end
    storeValue(rowKey, oldHeader, row)
    -- Clients track only the keys of rows, and must learn of the deletion of an entity that had none.
    if row == '' and oldHeader == '' and metadata ~= '' and metadata ~= oldMetadata then
      redis.call('SET', rowKey, '')
      redis.call('DEL', rowKey)
    end
    storeValue(metadataKey, oldMetadata, metadata)
    if evicts and row ~= '' and metadata ~= '' then
      redis.call('PEXPIREAT', rowKey, NEVER_MILLIS)
      redis.call('PEXPIREAT', metadataKey, NEVER_MILLIS)
    end
    if expiry ~= '' then
      redis.call('ZADD', KEYS[1], expiry, rowKey)
    else
      redis.call('ZREM', KEYS[1], rowKey)
    end
    replaced[i] = 1
  end
end
return replaced
