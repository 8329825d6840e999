-- Counts a commit in a server's history, and returns its epoch, its number and the server's replica count.
--
-- KEYS[1]  the history: a hash with the commit count of each epoch, and the fields below
-- ARGV[1]  the primary's replication ID. A restart or a promotion changes it, and so starts an epoch.
-- ARGV[2]  the number of replicas that the commit waits for
-- ARGV[3]  0, or the latest epoch that an operator has accepted as lost
--
-- epoch, replication_id  the current epoch, and the ID that started it
-- floor                  commits of earlier epochs are no longer required
-- replicas               the most replicas that a commit of this epoch has waited for
local MAX_EPOCH_COUNT = 16
local key, lostEpoch = KEYS[1], tonumber(ARGV[3])
local epoch, id, replicas = unpack(redis.call('HMGET', key, 'epoch', 'replication_id', 'replicas'))

if id ~= ARGV[1] or lostEpoch > 0 then
  -- The time in microseconds differs from every epoch that a restored disk has forgotten.
  local time = redis.call('TIME')
  epoch = string.format('%.0f', math.max(time[1] * 1e6 + time[2], (epoch or 0) + 1, lostEpoch + 1))
  replicas = 0
  redis.call('HSET', key, 'epoch', epoch, 'replication_id', ARGV[1], 'replicas', 0)

  local epochs, fields = {epoch}, redis.call('HGETALL', key)
  for i = 1, #fields, 2 do
    if tonumber(fields[i]) then
      table.insert(epochs, fields[i])
    end
  end
  table.sort(epochs, function(a, b) return tonumber(a) > tonumber(b) end)
  local keptCount = lostEpoch > 0 and 1 or MAX_EPOCH_COUNT
  if lostEpoch > 0 or #epochs > keptCount then
    redis.call('HSET', key, 'floor', epochs[keptCount])
    for i = keptCount + 1, #epochs do
      redis.call('HDEL', key, epochs[i])
    end
  end
end

if tonumber(ARGV[2]) > tonumber(replicas) then
  replicas = ARGV[2]
  redis.call('HSET', key, 'replicas', replicas)
end
return {tonumber(epoch), redis.call('HINCRBY', key, epoch, 1), tonumber(replicas)}
