-- The ten contracts that used the most gas in each block.
WITH usage AS (
    SELECT block_number, to_address AS contract, sum(gas_used) AS gas, count(*) AS calls
    FROM transactions
    WHERE to_address IS NOT NULL AND n_input_bytes > 0
    GROUP BY block_number, to_address
), ranked AS (
    SELECT *, rank() OVER (PARTITION BY block_number ORDER BY gas DESC) AS place FROM usage
)
SELECT r.*, to_timestamp(b.timestamp) AS block_time, CAST(r.gas AS DOUBLE) / b.gas_used AS share
FROM ranked r
JOIN blocks b ON b.block_number = r.block_number
WHERE r.place <= 10
