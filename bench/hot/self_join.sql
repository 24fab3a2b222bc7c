SELECT a.block_number, a.log_index, a.address, b.address AS next_address
FROM logs a LEFT JOIN logs b ON a.transaction_hash = b.transaction_hash AND a.log_index + 1 = b.log_index
