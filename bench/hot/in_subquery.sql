SELECT block_number, log_index, address
FROM logs
WHERE transaction_hash IN (SELECT transaction_hash FROM transactions WHERE gas_used % 2 = 0)
