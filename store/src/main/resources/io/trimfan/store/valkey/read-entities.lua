-- Like MGET, but without the rows whose metadata has been evicted, since their expiry is unknown. See replace-entities.lua.
--
-- KEYS  per entity: the keys of its row and its metadata
local values = redis.call('MGET', unpack(KEYS))
for i = 1, #KEYS, 2 do
  if values[i] and not values[i + 1] and redis.call('PTTL', KEYS[i]) > 1e15 then
    values[i] = false
  end
end
return values
