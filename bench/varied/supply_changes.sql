-- Mints and burns of any ERC-20 token.
WITH transfers AS (
    SELECT *, decode_event(
        'Transfer(address indexed from, address indexed to, uint256 value)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
SELECT
    block_number,
    transaction_index,
    hex(address) AS token,
    hex(CASE WHEN e.from = 0x0000000000000000000000000000000000000000 THEN e.to ELSE e.from END) AS holder,
    CASE WHEN e.from = 0x0000000000000000000000000000000000000000 THEN 1 ELSE -1 END AS direction,
    uint256_to_decimal(e.value) AS amount
FROM transfers
WHERE e.from = 0x0000000000000000000000000000000000000000
   OR e.to = 0x0000000000000000000000000000000000000000
