#include "client/radio_gauge.h"

#include <utility>

namespace harborline::client {
namespace {

// A receipt is read no sooner after the last, which gives an overtaken or postponed datagram time to come.
constexpr Duration kReadingGap = 50ms;
// A path this slow is taken for a radio, with this loss, until it has been measured.
constexpr Duration kRadioFlight = 20ms;
constexpr float kPresumedLoss = 0.04F;

// No working radio loses this much to noise. Less leaves a poor radio unprotected, and more lets spares take
// more of a full cell that queues nothing.
constexpr float kCongestedLoss = 0.22F;
// A lesser loss is congestion too, if it looks like a queue's: it comes in bursts, or most flights wait a
// little.
constexpr float kSuspectLoss = 0.09F;
constexpr Duration kSomeQueue = 4ms;
// Every recent flight was longer than the shortest by this, and by more than they differ: a queue stands.
constexpr Duration kStandingQueue = 12ms;
// The shortest flight is that of the last one or two of these. Shorter gets used to a slower path sooner, and
// to a standing queue too.
constexpr Duration kPeriod = 40s;
// Spares stop for about the first after a sign of congestion, and twice as long each time that they bring it
// back, up to the second. Shorter protects a vehicle sooner, and disturbs a full cell more often.
constexpr Duration kShortestPause = 16s;
constexpr Duration kLongestPause = 128s;
// With so many reports unanswered, little is measured, and spares are evidently no cure. Each answer makes up
// for its own report and one more.
constexpr std::uint32_t kMostUnanswered = 5;
// Longer protects the answers of a node that is further overloaded, and adds for longer to a jam that lets
// none by.
constexpr Duration kLongestTurn = 3s;

// On a congested radio, a node that has been silent for longer is doubted all the same. Shorter finds a dead
// one sooner, and sends more whole reports into a full cell.
constexpr Duration kLongestSilence = 200ms;
// The same where scenes are late anyway, and for asking less of them.
constexpr Duration kLongestBloatedSilence = 600ms;
constexpr Duration kLongestChokedSilence = 2s;
// Resends go on through loss above the first, unless most flights wait for the second.
constexpr float kHeavyNoise = 0.07F;
constexpr Duration kLongQueue = 30ms;
// The latest flights, so many in a row, that show a queue which makes them late.
constexpr std::size_t kBloatedFlights = 5;
constexpr Duration kBloat = 70ms;
constexpr Duration kLateFlight = kDeadline - 20ms;

// A resend goes to a fallback, which waits for its own beat each way. More spends spares on quicker radios.
constexpr Duration kRelayTakes = 20ms;

// The last spares leave three times this late. More outlasts longer bursts, and delays what it mends.
constexpr Duration kShortestSpread = 5ms;
constexpr Duration kLongestSpread = 20ms;

}  // namespace

void RadioGauge::note_datagram(NodeId node, const wire::Receipt& down, const std::optional<wire::Receipt>& up,
                               Instant now) {
  // Receipts are read in pairs, so it keeps to one node for as long as that answers.
  if (node != source_ && now - heard_ <= kLongestSilence) return;
  if (std::exchange(source_, node) != node) {
    up_.change_source();
    down_.change_source();
  }
  heard_ = now;
  const auto read = [&](LossMeter& meter, const wire::Receipt& receipt, wire::Protection given,
                        Instant& next) {
    if (now < next) return;
    next = now + kReadingGap;
    meter.read(receipt, given.spread_ms > 0);
    if (shows_congestion(meter)) back_off(now);
    if (now < congested_until_) meter.forget();
  };
  read(down_, down, given_.down, next_readings_[0]);
  if (up) read(up_, *up, given_.up, next_readings_[1]);
}

bool RadioGauge::shows_congestion(const LossMeter& meter) const {
  if (meter.recent_loss() > kCongestedLoss) return true;
  if (meter.lasting_loss() <= kSuspectLoss) return false;
  return meter.is_bursty() || sorted_flights()[flights_.size() / 2] - kSomeQueue > shortest_flight();
}

void RadioGauge::note_answer() { unanswered_ = std::clamp(unanswered_, 2U, 3 * kMostUnanswered) - 2; }

void RadioGauge::note_flight(Duration flight, Instant now) {
  if (now >= period_ends_) {
    period_ends_ = now + kPeriod;
    shortest_ = {Duration::max(), shortest_[0]};
  }
  // A path that is quicker only for a moment says nothing of the one that follows.
  Duration& of_this_spell = spells_.at(flight_count_ / flights_.size() % spells_.size());
  of_this_spell = flight_count_ % flights_.size() == 0 ? flight : std::min(of_this_spell, flight);
  shortest_[0] = std::min(shortest_[0], std::ranges::max(spells_));
  flights_.at(flight_count_++ % flights_.size()) = flight;
  if (flight_count_ % flights_.size() == 0 && is_level()) settle_on_slower_path(now);
  // It may have started in a jam, and has too few flights to tell.
  if (flight > kDeadline && flight_count_ < flights_.size()) {
    up_.forget();
    down_.forget();
  }
  if (flight > shortest_flight() + kStandingQueue && has_standing_queue()) back_off(now);
}

RadioGauge::Flights RadioGauge::sorted_flights() const {
  Flights sorted = flights_;
  std::ranges::sort(sorted);
  return sorted;
}

bool RadioGauge::has_standing_queue() const {
  if (flight_count_ < flights_.size()) return false;
  const Flights sorted = sorted_flights();
  const Duration jitter = sorted[sorted.size() * 3 / 4] - sorted.front();
  return is_bloated() || sorted.front() > shortest_flight() + kStandingQueue + jitter;
}

// A queue grows, drains or overflows. A delay that has done none of these for some seconds is the path's own.
bool RadioGauge::is_level() const {
  const Flights sorted = sorted_flights();
  const auto [least, most] = std::ranges::minmax(spells_);
  return most - least <= kSomeQueue + (sorted[sorted.size() * 3 / 4] - sorted.front()) / 2 &&
         std::max(up_.lasting_loss(), down_.lasting_loss()) <= kHeavyNoise;
}

void RadioGauge::settle_on_slower_path(Instant now) {
  const Duration level = std::ranges::max(spells_);
  if (std::ranges::min(spells_) <= shortest_flight() + kStandingQueue) return;
  shortest_ = {level, level};
  congested_until_ = std::min(congested_until_, now);
  paused_until_ = std::min(paused_until_, now);
}

bool RadioGauge::was_congested(Instant now) const { return now < paused_until_ + kLongestPause / 2; }

// The pause is random, so that a cell's vehicles don't all try again together.
void RadioGauge::back_off(Instant now) {
  if (now >= paused_until_) pause_ = was_congested(now) ? 2 * pause_ : kShortestPause;
  pause_ = std::min(pause_, kLongestPause);
  congested_until_ = now + pause_ / 2;
  paused_until_ = congested_until_ + pause_ / 4 + Duration{random_() % (pause_ / 2).count()};
}

bool RadioGauge::explains_silence(Instant now) const {
  return now < paused_until_ && now - heard_ <= kLongestSilence;
}

bool RadioGauge::is_only_slow(Instant now) const {
  if (is_bloated() && now - heard_ <= kLongestBloatedSilence) return true;
  if (flight_count_ < flights_.size() || now - heard_ > kLongestSilence) return false;
  // A resend is several deltas long. In a cell that is nearly full, each would draw others after it. But
  // heavy loss with no long queue may be noise, which resends do mend.
  const Flights sorted = sorted_flights();
  const bool may_be_noise = std::max(up_.lasting_loss(), down_.lasting_loss()) > kHeavyNoise &&
                            sorted[sorted.size() / 2] < shortest_flight() + kLongQueue;
  return sorted.front() > kDeadline ||
         (was_congested(now) && std::max(up_.loss(0), down_.loss(0)) == 0 && !may_be_noise);
}

bool RadioGauge::is_bloated() const {
  if (flight_count_ < kBloatedFlights) return false;
  // One that started in a full cell has seen no short flight.
  const bool overflows = std::max(up_.recent_loss(), down_.recent_loss()) > kSuspectLoss;
  const Duration late = overflows ? kLateFlight : std::max(kLateFlight, shortest_flight() + kBloat);
  for (std::size_t each = flight_count_ - kBloatedFlights; each < flight_count_; ++each) {
    if (flights_.at(each % flights_.size()) <= late) return false;
  }
  return true;
}

bool RadioGauge::is_choked(Instant now) const {
  return now - heard_ < kLongestChokedSilence &&
         (down_.recent_loss() > kCongestedLoss || std::ranges::min(flights_) > kDeadline);
}

Sealer::Protections RadioGauge::protections(const RoundTrip& round_trip, Instant now) {
  const Duration slack = kDeadline - round_trip.slow();
  const bool goes_unanswered = unanswered_ > kMostUnanswered;
  // A node that has its vehicles take turns sends few answers, and the loss of one costs a whole turn.
  const bool has_turns = now - heard_ < kLongestTurn && down_.recent_loss() <= kCongestedLoss;
  if (flight_count_ == 0 || now < paused_until_ || (goes_unanswered && !has_turns) ||
      shortest_flight() > kDeadline)
    return given_ = {};
  const auto protection = [&](const LossMeter& meter) -> wire::Protection {
    const float loss = meter.loss(shortest_flight() > kRadioFlight ? kPresumedLoss : 0);
    const auto steps = static_cast<std::uint8_t>(
        std::min<float>(loss / wire::Protection::kLossStep + 0.5F, wire::Protection::kMostLossSteps));
    const Duration spread = meter.is_bursty() ? std::clamp(slack / 4, kShortestSpread, kLongestSpread) : 0ms;
    return {steps, round_trip.patience() + kRelayTakes > slack, static_cast<std::uint8_t>(spread / 1ms)};
  };
  return given_ = {goes_unanswered ? wire::Protection{} : protection(up_), protection(down_)};
}

}  // namespace harborline::client
