-- Permissions taken back, for tokens and for whole collections.
WITH tokens AS (
    SELECT *, decode_event(
        'Approval(address indexed owner, address indexed spender, uint256 value)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
),
collections AS (
    SELECT *, decode_event(
        'ApprovalForAll(address indexed owner, address indexed operator, bool approved)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
SELECT block_number, log_index, 'erc20' AS standard, address AS asset, e.owner AS owner, e.spender AS revoked
FROM tokens
WHERE uint256_to_double(e.value) = 0
UNION ALL
SELECT block_number, log_index, 'nft', address, e.owner, e.operator
FROM collections
WHERE NOT e.approved
