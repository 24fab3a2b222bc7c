-- For each filled listing that was paid in ether, its price and how much went to fees and royalties.
WITH orders AS (
    SELECT *, decode_event(
        'OrderFulfilled(bytes32 orderHash, address indexed offerer, address indexed zone, address recipient, (uint8 itemType, address token, uint256 identifier, uint256 amount)[] offer, (uint8 itemType, address token, uint256 identifier, uint256 amount, address recipient)[] consideration)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
),
payments AS (
    SELECT block_number, log_index, e.offerer AS seller, e.offer[1].token AS collection,
           unnest(e.consideration) AS item
    FROM orders
    WHERE e.offer[1].item_type IN (2, 3)
)
SELECT
    block_number,
    log_index,
    hex(collection) AS collection,
    hex(seller) AS seller,
    sum(try_uint256_to_decimal(item.amount, 18)) AS price_eth,
    coalesce(sum(try_uint256_to_decimal(item.amount, 18)) FILTER (WHERE item.recipient <> seller), 0) AS fees_eth
FROM payments
WHERE item.item_type = 0 OR item.token = 0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2
GROUP BY block_number, log_index, collection, seller
