-- Removes the fence KEYS[1] if its owner ID is ARGV[1], or if that is 0. Returns whether the store is then without a fence.
-- On a standalone server, the keys are those of set-fence.lua.
local owner = redis.call('GET', KEYS[1])
if owner and ARGV[1] ~= '0' and owner ~= ARGV[1] then
  return 0
end
redis.call('DEL', KEYS[1])
if KEYS[2] and redis.call('TYPE', KEYS[2]).ok == 'string' then
  redis.call('DEL', KEYS[2])
end
if KEYS[3] and redis.call('EXISTS', KEYS[3]) == 1 then
  redis.call('RENAME', KEYS[3], KEYS[2])
end
return 1
