-- Removes the fence KEYS[1] if its owner ID is ARGV[1], or if that is 0. Returns whether the store is then without a fence.
if ARGV[1] == '0' or redis.call('GET', KEYS[1]) == ARGV[1] then
  redis.call('DEL', KEYS[1])
end
return 1 - redis.call('EXISTS', KEYS[1])
