-- The first item offered in each Seaport order, and how many parties were paid.
WITH orders AS (
    SELECT *, decode_event(
        'OrderFulfilled(bytes32 orderHash, address indexed offerer, address indexed zone, address recipient, (uint8 itemType, address token, uint256 identifier, uint256 amount)[] offer, (uint8 itemType, address token, uint256 identifier, uint256 amount, address recipient)[] consideration)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
SELECT
    block_number,
    hex(e.order_hash) AS order_hash,
    hex(e.offerer) AS seller,
    hex(e.recipient) AS buyer,
    nullif(hex(e.zone), '0x0000000000000000000000000000000000000000') AS zone,
    hex(e.offer[1]['token']) AS collection,
    uint256_to_text(e.offer[1]['identifier']) AS token_id,
    CAST(array_length(e.consideration) AS INT) AS payees
FROM orders
WHERE e IS NOT NULL AND array_length(e.offer) > 0
