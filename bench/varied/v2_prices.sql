-- The net amounts and the price paid in each Uniswap V2 swap.
WITH decoded AS (
    SELECT *, decode_event(
        'Swap(address indexed sender, uint256 amount0In, uint256 amount1In, uint256 amount0Out, uint256 amount1Out, address indexed to)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
),
swaps AS (
    SELECT
        block_number,
        log_index,
        hex(address) AS pair,
        hex(e.to) AS trader,
        e.sender <> e.to AS pays_out,
        uint256_to_double(e.amount0_in) - uint256_to_double(e.amount0_out) AS net0,
        uint256_to_double(e.amount1_in) - uint256_to_double(e.amount1_out) AS net1
    FROM decoded
    WHERE e IS NOT NULL
)
SELECT *, abs(net1 / nullif(net0, 0)) AS price FROM swaps
