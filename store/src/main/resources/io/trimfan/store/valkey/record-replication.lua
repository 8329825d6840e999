-- Notes that every replica has a commit, unless another writer has noted a later one.
--
-- KEYS[1]  the history; see record-commit.lua. Its field 'replicated' is EPOCH:COUNT.
-- ARGV     the commit's epoch and count
local epoch, count = string.match(redis.call('HGET', KEYS[1], 'replicated') or '0:0', '(%d+):(%d+)')
if tonumber(ARGV[1]) > tonumber(epoch) or (ARGV[1] == epoch and tonumber(ARGV[2]) > tonumber(count)) then
  redis.call('HSET', KEYS[1], 'replicated', ARGV[1] .. ':' .. ARGV[2])
end
return 1
