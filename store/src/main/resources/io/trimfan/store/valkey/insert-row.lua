-- Writes the row ARGV[1] to KEYS[1], unless that key or the fence ARGV[2] exists. Returns 1 if it did.
return redis.pcall('EXISTS', ARGV[2]) == 1 and 0 or redis.call('MSETNX', KEYS[1], ARGV[1])
