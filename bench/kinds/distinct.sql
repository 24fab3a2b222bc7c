SELECT DISTINCT block_number, address, topic0 FROM logs
