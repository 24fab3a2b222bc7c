-- What wallets allow four well-known routers to spend.
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    hex(address) AS token,
    hex(e.owner) AS owner,
    hex(e.spender) AS spender,
    uint256_to_text(e.value) AS allowance,
    CASE
        WHEN uint256_to_double(e.value) = 0 THEN 'revoked'
        WHEN uint256_to_double(e.value) > 1e70 THEN 'unlimited'
        ELSE 'limited'
    END AS kind
FROM (
    SELECT *, decode_event(
        'Approval(address indexed owner, address indexed spender, uint256 value)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL AND e.spender IN (
    0x7a250d5630b4cf539739df2c5dacb4c659f2488d,
    0x3fc91a3afd70395cd496c647d5a6cc9d4b2b7fad,
    0x000000000022d473030f116ddee9f6b43ac78ba3,
    0x1111111254eeb25477b68fb85ed929f73a960582
)
