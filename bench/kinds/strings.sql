SELECT block_number, log_index, upper(substr(address, 3, 8)) || '-' || right(transaction_hash, 6) AS tag,
    length(ltrim(substr(data, 3), '0')) AS digits
FROM hex_logs
WHERE topic1 LIKE '0x000000000000000000000000%'
