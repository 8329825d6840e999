-- Adds the replicas that are online to those that writes wait for, and returns the addresses of all.
--
-- KEYS[1]  a hash with a field for each address, and the field 'promotion'
-- ARGV[1]  a text that identifies the server's promotion in this run, or '' if it had none
-- ARGV[2]  and later: the addresses of the replicas that are online
local key = KEYS[1]

-- A promoted replica has inherited the list of its former primary, which includes itself.
if ARGV[1] ~= '' and redis.call('HGET', key, 'promotion') ~= ARGV[1] then
  redis.call('DEL', key)
  redis.call('HSET', key, 'promotion', ARGV[1])
end
for i = 2, #ARGV do
  if redis.call('HEXISTS', key, ARGV[i]) == 0 then
    redis.call('HSET', key, ARGV[i], '')
  end
end

local addresses = {}
for _, field in ipairs(redis.call('HKEYS', key)) do
  if field ~= 'promotion' then
    table.insert(addresses, field)
  end
end
return addresses
