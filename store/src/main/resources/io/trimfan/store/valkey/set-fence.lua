-- Fences a standalone server.
--
-- KEYS[1]  the fence, which gets the owner ID ARGV[1]
-- KEYS[2]  the sorted set of expiries. Writers of earlier releases update it for each entity, and fail while it is a string.
-- KEYS[3]  holds that set until remove-fence.lua
redis.call('SET', KEYS[1], ARGV[1])
if redis.call('TYPE', KEYS[2]).ok == 'zset' then
  redis.call('RENAME', KEYS[2], KEYS[3])
end
return redis.call('SET', KEYS[2], 'fenced')
