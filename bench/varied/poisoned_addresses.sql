-- Transfers of nothing, which plant a look-alike address in a wallet's history.
WITH transfers AS (
    SELECT *, decode_event(
        'Transfer(address indexed from, address indexed to, uint256 value)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
    WHERE data = 0x0000000000000000000000000000000000000000000000000000000000000000
)
SELECT
    block_number,
    hex(transaction_hash) || '-' || CAST(log_index AS VARCHAR) AS id,
    hex(e.from) AS victim,
    hex(e.to) AS lookalike,
    left(hex(e.to), 6) || '...' || right(hex(e.to), 4) AS shown_as
FROM transfers
WHERE e IS NOT NULL
