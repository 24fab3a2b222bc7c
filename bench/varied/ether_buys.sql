-- Uniswap V2 swaps that were paid for with ether wrapped in the same transaction.
WITH wraps AS (
    SELECT *, decode_event(
        'Deposit(address indexed dst, uint256 wad)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
    WHERE address = 0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2
),
swaps AS (
    SELECT *, decode_event(
        'Swap(address indexed sender, uint256 amount0In, uint256 amount1In, uint256 amount0Out, uint256 amount1Out, address indexed to)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
),
paid AS (
    SELECT block_number, transaction_index, e.dst AS router, uint256_to_decimal(e.wad, 18) AS ether
    FROM wraps
    WHERE e IS NOT NULL
),
bought AS (
    SELECT block_number, transaction_index, address AS pair, e.to AS buyer, e.amount0_out AS tokens
    FROM swaps
    WHERE e IS NOT NULL
)
SELECT b.block_number, b.transaction_index, b.pair, hex(b.buyer) AS buyer, hex(p.router) AS router, p.ether, b.tokens
FROM bought b
JOIN paid p ON p.block_number = b.block_number AND p.transaction_index = b.transaction_index
