-- Ether that moved, natively or by being wrapped.
WITH moves AS (
    SELECT block_number, transaction_index, 'native' AS kind, trace_address AS position,
           hex(action_from) AS sender, hex(action_to) AS recipient, CAST(action_value AS DECIMAL(38, 0)) AS wei
    FROM traces
    WHERE error IS NULL AND action_value <> '0'
      AND (action_call_type IS NULL OR action_call_type NOT IN ('delegatecall', 'staticcall'))
    UNION ALL
    SELECT block_number, transaction_index, 'wrap', CAST(log_index AS VARCHAR),
           hex(address), hex(e.dst), uint256_to_decimal(e.wad)
    FROM (SELECT *, decode_event('Deposit(address indexed dst, uint256 wad)',
                                 topic0, topic1, topic2, topic3, data) AS e FROM logs)
    WHERE e IS NOT NULL AND address = 0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2
)
SELECT m.*, hex(t.transaction_hash) AS tx_hash, hex(t.from_address) AS tx_from, to_timestamp(b.timestamp) AS block_time
FROM moves m
JOIN transactions t ON t.block_number = m.block_number AND t.transaction_index = m.transaction_index AND t.success
JOIN blocks b ON b.block_number = m.block_number
