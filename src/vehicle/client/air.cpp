#include "client/air.h"

namespace harborline::client {

std::optional<Instant> Air::carry(Way way, std::size_t bytes, Fades& fades, Instant now) {
  constexpr std::size_t kHeaderBytes = 28;
  if (radio_.cell_bytes_per_s > 0) {
    Instant& free_at = cell_free_at_.at(way);
    if (free_at > now + radio_.cell_queue) return std::nullopt;
    now = free_at = std::max(free_at, now) +
                    from_seconds(static_cast<double>(bytes + kHeaderBytes) / radio_.cell_bytes_per_s);
  }
  if (radio_.loss > 0 && is_lost(way, fades, now)) return std::nullopt;
  const Duration delay = radio_.round_trip / 2;
  const auto jitter_us = std::min(radio_.jitter, delay).count();
  return now + delay +
         Duration{jitter_us > 0 ? std::uniform_int_distribution(-jitter_us, jitter_us)(random_) : 0};
}

bool Air::is_lost(Way way, Fades& fades, Instant now) {
  if (radio_.burst == Duration{}) return std::bernoulli_distribution(radio_.loss)(random_);
  const auto about = [this](double mean_s) {
    return from_seconds(std::min(mean_s, 1e6) * std::exponential_distribution()(random_));
  };
  Instant& begins = fades.begins.at(way);
  Instant& ends = fades.ends.at(way);
  ends = std::max(ends, now - 20 * radio_.burst);  // Earlier fades have no bearing.
  while (ends <= now) {
    begins = ends + about(seconds(radio_.burst) * (1 - radio_.loss) / radio_.loss);
    ends = begins + about(seconds(radio_.burst));
  }
  return now >= begins;
}

}  // namespace harborline::client
