-- Replaces each entity that is still as its writer read it, and returns for each whether it did (1 or 0).
--
-- KEYS[1]  the sorted set of row keys by expiry time. Then per entity: the keys of its row and of its metadata.
-- ARGV     per entity: the expected row header (format version and revision), the expected metadata, the new row,
--          the new metadata, and the expiry time. An empty string stands for none.
local function storeValue(key, old, new)
  if new ~= '' then
    redis.call('SET', key, new)
  elseif old ~= '' then
    redis.call('DEL', key)
  end
end

local replaced = {}
for i = 1, #ARGV / 5 do
  local rowKey, metadataKey = KEYS[2 * i], KEYS[2 * i + 1]
  local oldHeader, oldMetadata, row, metadata, expiry = unpack(ARGV, 5 * i - 4, 5 * i)
  replaced[i] = 0
  if redis.call('GETRANGE', rowKey, 0, 8) == oldHeader and (redis.call('GET', metadataKey) or '') == oldMetadata then
    storeValue(rowKey, oldHeader, row)
    storeValue(metadataKey, oldMetadata, metadata)
    if expiry ~= '' then
      redis.call('ZADD', KEYS[1], expiry, rowKey)
    else
      redis.call('ZREM', KEYS[1], rowKey)
    end
    replaced[i] = 1
  end
end
return replaced
