-- Replaces the mark of a move if it is the expected one, and returns whether it did (1 or 0).
--
-- KEYS[1]  the mark
-- KEYS[2]  the fence, which stops the writers of releases that do not read the mark
-- ARGV[1]  the expected mark. An empty string stands for none.
-- ARGV[2]  the new mark
-- ARGV[3]  'true' if the new mark stops writes
local FENCE_OWNER = 'move'

if (redis.call('GET', KEYS[1]) or '') ~= ARGV[1] then
  return 0
end
if ARGV[2] == '' then
  redis.call('DEL', KEYS[1])
else
  redis.call('SET', KEYS[1], ARGV[2])
end
if ARGV[3] == 'true' then
  redis.call('SET', KEYS[2], FENCE_OWNER, 'NX')
elseif redis.call('GET', KEYS[2]) == FENCE_OWNER then
  redis.call('DEL', KEYS[2])
end
return 1
