//! Warns days before the disk fills, whatever it is that fills it.

use std::collections::VecDeque;
use std::path::PathBuf;

use echelon_api::Doubt;
use echelon_node::Micros;

const HOUR: Micros = 3_600_000_000;
/// One for each hour of two days.
const LOOKS_KEPT: usize = 49;
const WARNING_HOURS: u64 = 7 * 24;

#[derive(Default)]
pub struct Room {
    data: PathBuf,
    /// When it looked, and how many bytes were free.
    looks: VecDeque<(Micros, u64)>,
}

impl Room {
    pub fn on(data: PathBuf) -> Self {
        Self { data, looks: VecDeque::new() }
    }

    pub fn look_if_due(&mut self, now: Micros) {
        if self.looks.back().is_none_or(|&(last, _)| now >= last + HOUR) {
            // A folder that can't be looked at has its own warning.
            let disk = rustix::fs::statvfs(&self.data);
            self.note(now, disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize)));
        }
    }

    fn note(&mut self, now: Micros, free: u64) {
        self.looks.push_back((now, free));
        self.looks.drain(..self.looks.len().saturating_sub(LOOKS_KEPT));
    }

    /// It goes by the slower half of the time, so that one large file is not taken for a trend.
    pub fn doubt(&self) -> Option<Doubt> {
        let (first, middle, last) = (self.looks.front()?, &self.looks[self.looks.len() / 2], self.looks.back()?);
        let per_hour =
            |from: &(Micros, u64), to: &(Micros, u64)| from.1.checked_sub(to.1)?.checked_div((to.0 - from.0) / HOUR);
        let hours = last.1.checked_div(per_hour(first, middle).min(per_hour(middle, last))?)?;
        let time = if hours < 48 { format!("{hours} h") } else { format!("{} days", hours / 24) };
        let text = format!(
            "This node's disk has {} MB free, and at the present rate it will be full in about {time}. Make room on it, or move old \
             lines of the record off it with `echelon archive`.",
            last.1 / 1_000_000
        );
        (hours < WARNING_HOURS).then(|| Doubt::new("disk_filling", text))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn doubt_after(free_mb: impl IntoIterator<Item = u64>) -> Option<String> {
        let mut room = Room::default();
        (0..).zip(free_mb).for_each(|(hour, free)| room.note(hour * HOUR, free * 1_000_000));
        room.doubt().map(|doubt| doubt.text)
    }

    #[test]
    fn a_steady_loss_of_room_is_told_a_week_ahead_and_one_large_file_is_not() {
        assert_eq!(doubt_after((170..2_000).rev()), None);
        assert!(
            doubt_after((160..2_000).rev())
                .unwrap()
                .contains("160 MB free, and at the present rate it will be full in about 6 days")
        );
        assert!(doubt_after([30, 20, 10]).unwrap().contains("about 1 h"));
        for free_mb in [&[10][..], &[9_000, 10], &[9_000, 9_000, 10], &[9_000, 10, 10], &[30, 20, 9_000]] {
            assert_eq!(doubt_after(free_mb.iter().copied()), None, "{free_mb:?}");
        }
    }

    #[test]
    fn it_looks_at_a_real_disk_once_an_hour() {
        let mut room = Room::on(std::env::temp_dir());
        [0, HOUR - 1, HOUR].into_iter().for_each(|now| room.look_if_due(now));
        assert!(room.looks.len() == 2 && room.looks.iter().all(|&(_, free)| (1..u64::MAX).contains(&free)));
    }
}
