#include "region/post.h"

#include "schema/message.h"

namespace harborline::region {
namespace {

// Two monotonic clocks drift apart by up to a millisecond a second, so the best reading of another's gives
// way to any newer one after the first of these, and is dropped after the second.
constexpr Duration kRelearnAfter = 1s;
constexpr Duration kForgetAfter = 4s;
// A reading that has stood this long did not come in the same burst from a stalled queue.
constexpr Duration kSettledAfter = 50ms;

void write(Epoch epoch, Instant instant, pb::LeaderTime& out) {
  out.set_epoch(raw(epoch));
  out.set_instant_us(instant.time_since_epoch().count());
}

Instant instant_of(const pb::LeaderTime& time) { return Instant{schema::duration_of(time.instant_us())}; }

}  // namespace

void Post::send(RegionId to, MessageKind kind, pb::Envelope& envelope, Now now) {
  pb::Postmark& postmark = *envelope.mutable_postmark();
  postmark.set_time_of_day_us(schema::microseconds_of(now.wall));
  postmark.set_time_confirmed(outlet_.time_confirmed(now.mono));
  write(epoch_, now.mono, *postmark.mutable_on_senders_clock());
  if (const auto clock = clocks_.find(to);
      clock != clocks_.end() && now.mono - clock->second.learnt < kForgetAfter) {
    write(clock->second.epoch, now.mono + clock->second.at_least,
          *postmark.mutable_earliest_on_receivers_clock());
  } else {
    postmark.clear_earliest_on_receivers_clock();
  }
  outlet_.send(to, kind, schema::serialize(envelope), now);
}

Departure Post::read(RegionId from, const pb::Postmark& postmark, Now now) {
  if (!postmark.has_on_senders_clock()) return {.likeliest = now.mono};
  const Instant sent = instant_of(postmark.on_senders_clock());
  const ClockLead lead{Epoch{postmark.on_senders_clock().epoch()}, sent - now.mono, now.mono};
  ClockLead& best = clocks_[from];
  if (now.mono - best.learnt > kRelearnAfter ||
      std::tie(lead.epoch, lead.at_least) > std::tie(best.epoch, best.at_least)) {
    best = lead;
  }
  const Instant latest = best.epoch == lead.epoch ? sent - best.at_least : now.mono;

  const WallTime time_of_day = schema::time_of(postmark.time_of_day_us());
  Departure departure{.epoch = lead.epoch,
                      .likeliest = std::min(now.mono - (now.wall - time_of_day), latest),
                      .time_of_day = time_of_day,
                      .time_confirmed = postmark.time_confirmed()};
  if (const pb::LeaderTime& ours = postmark.earliest_on_receivers_clock(); Epoch{ours.epoch()} == epoch_) {
    departure.earliest = std::min(instant_of(ours), latest);
    departure.likeliest = std::max(departure.likeliest, *departure.earliest);
  } else if (best.epoch == lead.epoch && now.mono - best.learnt >= kSettledAfter &&
             !(postmark.time_confirmed() && outlet_.time_confirmed(now.mono))) {
    // It may as well be a link that stalled, but one of the two times of day is not to be trusted.
    departure.is_guessed = latest - std::exchange(departure.likeliest, latest) > kDeadline;
  }
  return departure;
}

}  // namespace harborline::region
