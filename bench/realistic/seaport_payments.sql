-- A row for each payment in a Seaport order.
SELECT
    block_number,
    log_index,
    tx_hash,
    order_hash,
    offerer,
    CASE item['item_type'] WHEN 0 THEN 'native' ELSE 'erc20' END AS currency,
    hex(item['token']) AS token,
    hex(item['recipient']) AS payee,
    try_uint256_to_decimal(item['amount'], 18) AS amount
FROM (
    SELECT
        block_number,
        log_index,
        hex(transaction_hash) AS tx_hash,
        hex(e.order_hash) AS order_hash,
        hex(e.offerer) AS offerer,
        unnest(e.consideration) AS item
    FROM (
        SELECT *, decode_event(
            'OrderFulfilled(
                bytes32 orderHash, address indexed offerer, address indexed zone, address recipient,
                (uint8 itemType, address token, uint256 identifier, uint256 amount)[] offer,
                (uint8 itemType, address token, uint256 identifier, uint256 amount,
                address recipient)[] consideration
            )',
            topic0, topic1, topic2, topic3, data
        ) AS e
        FROM logs
    )
    WHERE e IS NOT NULL
)
WHERE item['item_type'] IN (0, 1)
