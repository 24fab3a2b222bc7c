with successful as (
    select * from transactions where success
),

touches as (
    select block_number, from_address as account, 1 as sent, 0 as received, transaction_index from successful
    union all
    select block_number, to_address as account, 0 as sent, 1 as received, transaction_index from successful
    where to_address is not null
)

select
    block_number,
    account,
    sum(sent) as txs_sent,
    sum(received) as txs_received,
    min(transaction_index) as first_position
from touches
group by block_number, account
