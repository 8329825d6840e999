-- Returns how many of the first entities have at most ARGV[1] bytes together, and at least 1.
--
-- KEYS  per entity: the keys of its row and of its metadata
local byteCount = 0
for i = 1, #KEYS / 2 do
  byteCount = byteCount + redis.call('STRLEN', KEYS[2 * i - 1]) + redis.call('STRLEN', KEYS[2 * i])
  if i > 1 and byteCount > tonumber(ARGV[1]) then
    return i - 1
  end
end
return #KEYS / 2
