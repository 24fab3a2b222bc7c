//! Bounds a slot's transfers in one direction by how long they take.
//!
//! A saturated store moves no more for being sent more. Its queue only grows, and every other request
//! waits in that. So the window narrows while transfers are late, and widens while they are not.

use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::Instant;

/// With as many in the other direction, this reaches a store's ceiling.
const NARROWEST: usize = 2;
const WIDEST: usize = 32;
/// A distant store takes under half of this, and of the time for the bytes at that rate.
const LATE_AFTER: Duration = Duration::from_millis(400);
const LATE_BYTES_PER_SECOND: f64 = 25e6;
/// A smaller transfer adds little to any queue.
const LEAST_BYTES: usize = 128 << 10;

pub struct Window {
    places: Semaphore,
    size: Mutex<usize>,
}

impl Default for Window {
    fn default() -> Self {
        Self { places: Semaphore::new(WIDEST), size: WIDEST.into() }
    }
}

impl Window {
    pub async fn run<T>(&self, bytes: usize, transfer: impl Future<Output = T>) -> T {
        if bytes < LEAST_BYTES {
            return transfer.await;
        }
        let place = self.places.acquire().await.expect("it is never closed");
        let began = Instant::now();
        let done = transfer.await;
        let allowed = LATE_AFTER + Duration::from_secs_f64(bytes as f64 / LATE_BYTES_PER_SECOND);
        let mut size = self.size.lock().expect("no holder panics");
        if began.elapsed() <= allowed {
            let more = usize::from(*size < WIDEST);
            self.places.add_permits(more);
            *size += more;
        } else if *size > NARROWEST {
            place.forget();
            *size -= 1 + self.places.forget_permits((*size - 1 - NARROWEST) / 2);
        }
        done
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::{StreamExt, stream};

    use super::*;

    /// The most in flight among the last hundred of many transfers, of which twelve are offered at once.
    /// `ms` gives the time of each from its number and from how many are in flight.
    async fn depth(window: &Window, ms: impl Fn(u64, u64) -> u64) -> u64 {
        let (now, most) = (Cell::new(0), Cell::new(0));
        let transfer = async |number| {
            now.update(|it| it + 1);
            most.update(|it| if number < 200 { 0 } else { it.max(now.get()) });
            tokio::time::sleep(Duration::from_millis(ms(number, now.get()))).await;
            now.update(|it| it - 1);
        };
        stream::iter(0..300).for_each_concurrent(12, |it| window.run(1 << 20, transfer(it))).await;
        most.get()
    }

    #[tokio::test(start_paused = true)]
    async fn it_narrows_for_a_saturated_store_and_widens_again_for_one_with_a_tail() {
        let window = Window::default();
        assert_eq!(depth(&window, |_, in_flight| 500 * in_flight).await, 2);
        assert_eq!(
            depth(&window, |number, _| if number % 50 == 49 { 2000 } else { 100 }).await,
            12
        );
    }
}
