#include "gateway/shard.h"

#include "base/contains.h"
#include "base/socket_address.h"
#include "base/text_hash.h"
#include "gateway/recent_signers.h"
#include "v2x/omissions.h"

namespace harborline::gateway {
namespace {

// Within this, a CPM's sender describes its sensors. Until it has, a gateway can't know how far it sees, or
// which of its objects are hearsay.
constexpr Duration kWarmUp = 1100ms;
// One whose objects name sensors has some to describe, so it is given this long, in case a description is
// lost. Longer leaves one that never does so with no weight for longer.
constexpr Duration kLongestWarmUp = 5 * kWarmUp;
// A warm-up for a new sensor takes so many times as long to earn again. Less lets a liar dodge the judge
// more.
constexpr int kCostOfDoubt = 10;
// A sender that gets no scene for this long may have gone for good, and would then never be asked for what it
// signed.
constexpr Duration kGoneAfter = 1200ms;
// An idle gateway asks for a frame this often, to learn of new nodes before the old ones retire.
constexpr Duration kKeepInTouchEvery = 2s;
// Longer than a failover. A node says nothing to a sender that it shuts out.
constexpr Duration kShutOutAfter = 2s;
// Reports tell of a loss for this long, since the first may be lost too. Longer puts off a hider's catch.
constexpr Duration kLossIsToldFor = 100ms;
// After a silence this long, a node takes nothing for granted of a list.
constexpr Duration kBreak = 2s;
// The messages of a fast clock pass for fresh when they are delayed by as much. So its sender stays refused
// for as long as it was ahead, up to this. Longer costs more after one stray date.
constexpr Duration kLongestDistrust = 10s;
// Of silence. Longer holds more memory, and lets a flood of made-up ids keep newcomers out for longer.
constexpr Duration kUnboundAreKeptFor = 3s;
constexpr Duration kBoundAreKeptFor = 60s;
constexpr Duration kSweepEvery = 500ms;
constexpr Duration kAskTheTimeEvery = 100ms;
constexpr Duration kFindLacksEvery = 40ms;
// For a second of its own travel, and of its objects'.
constexpr float kStrayM = 30;
constexpr float kFarthestRumourM = 250;  // A region shows no stranger's object beyond this.

constexpr std::array kFateOfFlaw{Fate::kMalformed, Fate::kWrongFormat, Fate::kUnusable};
constexpr std::array<std::string_view, geonet::kVerdictNames.size()> kCauseOfVerdict{
    "",
    "has not lately been attached to a message",
    "comes from no configured root or authority",
    "is not valid at this time",
    "may not sign such a message",
    "does not bear out the signature"};

// A unit that passes a packet on may change its first four bytes.
std::size_t digest_of(const Bytes& bytes) {
  const absl::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  return absl::Hash<absl::string_view>{}(absl::ClippedSubstr(text, geonet::looks_like_packet(bytes) ? 4 : 0));
}

std::string text_of(const Origin& origin) {
  const auto* topic = std::get_if<std::string>(&origin);
  return topic != nullptr ? *topic : to_string(std::get<Endpoint>(origin));
}

// Where a sender that signs was last judged.
struct Served {
  wire::Steering by;
  std::optional<SegmentId> segment;
  LatLon position;
  Instant at;
  bool was_farewell = false;
  bool has_offered_trail = false;  // Since then.
};

}  // namespace

struct Shard::Sender final : client::Driver {
  Sender(Shard& owner, SenderKey its_key)
      : shard(owner),
        key(its_key),
        member(key.is_bound() ? &owner.key_->members[key.number] : nullptr),
        id(member != nullptr ? member->id() : id_as_a_stranger()),
        translator(member != nullptr ? std::optional(member->outfit) : std::nullopt),
        reported(owner.now_.mono - kBreak) {}

  // Of the list that it has just given. Only time in which it is heard uses up a warm-up.
  bool may_pass_on_hearsay() {
    if (member == nullptr || !is_cpm(member->outfit.format)) return false;
    const Duration gap = shard.now_.mono - std::exchange(listed, shard.now_.mono).value_or(shard.now_.mono);
    const Duration step = gap < kBreak ? gap : kWarmUp / 10;
    if (translator.knows_sensors() && !std::exchange(knew_sensors, true)) {
      doubted_for = {};
      return false;
    }
    if (knew_sensors && !translator.names_a_new_sensor()) {
      doubted_for = std::max(doubted_for - step / kCostOfDoubt, {});
      return false;
    }
    const Duration most = !knew_sensors && translator.has_named_sensors() ? kLongestWarmUp : kWarmUp;
    doubted_for = std::min(doubted_for + step, most);
    return doubted_for < most;
  }

  // Each gateway must give it the same, or regions would take it for two. No station id, which anyone can
  // choose, gives that of a sender that has been proven.
  VehicleId id_as_a_stranger() const {
    const bool is_proven = key.kind == SenderKey::kMember || key.kind == SenderKey::kPseudonym;
    const std::uint64_t hash =
        text_hash("stranger", member != nullptr ? member->name : std::to_string(key.number));
    return unbound_id(hash << 1 | (is_proven ? 1 : 0));
  }
  Couriers::Address address() const {
    return {credentials(), served.by, served.position, shard.revoked_keys_};
  }

  // A scene comes from the region that has judged the report, even if it steers the sender on to another.
  void note_scene(SegmentId segment, LatLon from) {
    const wire::Steering& steering = core->steering();
    const bool has_moved_on = served.by.region != steering.region;
    const bool is_farewell = has_moved_on && segment == served.segment;
    // After a jump, the last region has had no chance to ask.
    if (has_moved_on && !is_farewell && !served.was_farewell && served.segment)
      shard.couriers_.offer(trail, address());
    if (!is_farewell) served = {steering, segment, from};
    served.was_farewell = is_farewell;
    served.at = shard.now_.mono;
    if (std::exchange(is_asked, false)) shard.couriers_.send(trail, address());
  }

  void note_lack() { shard.lacks_.note(position, farthest_m + kStrayM, shard.now_.mono); }

  wire::Credentials credentials() const {
    wire::Credentials own = shard.key_->credentials_of(id);
    own.certificate.withdrawal = withdrawal;
    return own;
  }

  void send(const Endpoint& to, ByteView datagram) override { shard.outlet_.send(to, datagram); }
  std::uint64_t random() override { return shard.outlet_.random(); }
  void deliver(const client::Delivered& scene) override { shard.on_scene(*this, scene); }
  void asked_for_originals() override { is_asked = true; }
  void settle(const DeliveryRecord& record) override {
    if (record.latency && !record.degraded && !trail.is_empty() && !is_unbound(id))
      note_scene(record.segment, unsettled.front());
    unsettled.erase(unsettled.begin());
    if (is_listener(id)) return;
    awaited_since = Instant::max();
    // A node that has no time for a stranger doesn't open its report, and so can't tell what to mark.
    if (!record.latency && is_stranger(id) && !is_refused) note_lack();
    is_refused &= !record.latency;
    ++(record.latency && !record.stale && !record.degraded ? shard.tally_.answered : shard.tally_.unanswered);
    const Instant now = shard.now_.mono;
    ignored_since = record.latency ? Instant::max() : std::min(ignored_since, now);
    if (member != nullptr && now - kShutOutAfter > ignored_since)
      shard.complaints_.note(
          member->name, true, "unanswered",
          "no node answers it: it may be revoked, or the key or the bindings here may be old", now);
  }
  void refused(Refusal cause) override {
    if (is_listener(id)) return;
    ignored_since = Instant::max();
    is_refused = cause == Refusal::kOffMap || cause == Refusal::kTooFrequent;
    ++shard.tally_.refusals.at(raw(cause));
    if (member != nullptr)
      shard.complaints_.note(member->name, true, name_of(cause), "a node refused its report",
                             shard.now_.mono);
  }

  Shard& shard;
  SenderKey key;
  const roster::Member* member;
  VehicleId id;
  v2x::SenderTranslator translator;
  v2x::Omissions omissions;
  Trail trail;
  std::size_t incomplete_lists = 0;
  std::unique_ptr<client::Core> core;  // From its first report.
  std::uint64_t withdrawal = 0;        // That its core tells the nodes of.
  RecentSigners signers;
  Instant alarm = Instant::max();         // Its earliest entry in alarms_.
  std::array<std::size_t, 16> digests{};  // Of its last messages, so that copies cost no check of a seal.
  std::size_t messages = 0;
  bool has_room = false;          // Among the unbound.
  std::vector<LatLon> unsettled;  // The positions of its core's open reports.
  Served served;
  bool is_asked = false;  // For its trail, by the scene that is being taken.
  Instant ignored_since = Instant::max();
  std::optional<Instant> listed;
  Duration doubted_for{};
  bool knew_sensors = false;
  Instant heard;
  Instant reported;  // These three are of its last report.
  WallTime date;
  LatLon position;
  float farthest_m = 0;                    // That it has lately listed anything.
  Instant awaited_since = Instant::max();  // An answer.
  bool is_refused = false;                 // By a region that has read its reports.
  std::optional<Instant> came_late;        // Since then.
  Losses::Inputs inputs = 0;               // That it has been heard by.
  Instant distrusted_until;
  std::optional<WallTime> stray_date;  // If that is for this one alone.
};

Shard::Shard(const roster::GatewayKey& key, geonet::Verifier verifier, Commons& commons, Outlet& outlet,
             Instant started)
    : key_(&key), verifier_(std::move(verifier)), commons_(commons), outlet_(outlet), started_(started) {}

Shard::~Shard() = default;

bool Shard::is_warming_up(Instant now) const { return now - started_ < kWarmUp; }

void Shard::change_key(const roster::GatewayKey& key) {
  const bool has_new_credentials = key_->key != key.key || key_->seeds != key.seeds;
  key_ = &key;
  lacks_ = Lacks(key.roads);
  for (auto& [road, listener] : std::exchange(at_roads_, {})) end_run(*listener);
  absl::flat_hash_map<std::string, std::size_t> places;
  for (std::size_t index = 0; index < key.members.size(); ++index) places[key.members[index].name] = index;
  if (has_new_credentials && listener_) end_run(*listener_);
  for (auto& [old_key, sender] : std::exchange(senders_, {})) {
    if (has_new_credentials) end_run(*sender);
    if (sender->member != nullptr) {
      const auto place = places.find(sender->member->name);
      if (place == places.end() || key.members[place->second].outfit != sender->member->outfit) {
        end_run(*sender);
        --tally_.bound_senders;
        continue;
      }
      sender->member = &key.members[sender->key.number = place->second];
    }
    const SenderKey new_key = sender->key;
    senders_.emplace(new_key, std::move(sender));
  }
}

// ---- A message's path

Fate Shard::take(const Parcel& parcel, Now now) {
  now_ = now;
  const auto [fate, cause] = receive(parcel);
  ++tally_.messages[raw(fate)];
  if (is_refusal(fate)) complain(parcel, fate, cause);
  return fate;
}

void Shard::complain(const Parcel& parcel, Fate fate, std::string cause) {
  const std::string_view check = kFateNames[raw(fate)];
  if (parcel.sender.is_bound()) {
    const std::string& name = key_->members[parcel.sender.number].name;
    if (!is_unverified(fate)) return complaints_.note(name, true, check, cause, now_.mono);
    cause += fmt::format(". It claims to be {}'s", name);
  }
  complaints_.note(text_of(parcel.origin), false, check, cause, now_.mono);
}

Shard::Outcome Shard::receive(const Parcel& parcel) {
  if (parcel.envelope.syntax == v2x::Syntax::kOtherService) return {Fate::kOtherService};
  const auto known = senders_.find(parcel.sender);
  const std::size_t digest = digest_of(*parcel.bytes);
  if (known != senders_.end() && contains(known->second->digests, digest)) return {Fate::kRepeated};
  if (const auto& seal = parcel.envelope.seal) {
    if (parcel.sender.is_bound() && parcel.bytes->size() > Trail::kMostBytes)
      return {Fate::kUnusable, "it is signed and over 64 KiB, which could not be kept as evidence"};
    if (const auto refusal = check_seal(*seal, service_of(parcel.envelope.syntax))) {
      // A certificate comes only once a second. Until then its messages are worth as much as unsigned ones.
      if (refusal->fate == Fate::kCertificateNotSeen && commons_.takes_unbound)
        receive_as({SenderKey::kUnproven, raw(seal->signer)}, parcel, digest);
      return *refusal;
    }
  }
  return receive_as(parcel.sender, parcel, digest);
}

Shard::Outcome Shard::receive_as(SenderKey key, const Parcel& parcel, std::size_t digest) {
  const auto known = senders_.find(key);
  auto newcomer = known == senders_.end() ? std::make_unique<Sender>(*this, key) : nullptr;
  Sender& sender = newcomer ? *newcomer : *known->second;
  if (key.is_bound() && std::exchange(sender.withdrawal, parcel.withdrawal) != parcel.withdrawal)
    end_run(sender);
  if (key.is_bound() && parcel.signers) sender.signers.note(*parcel.signers, now_.mono);
  sender.inputs |= Losses::Inputs{1} << parcel.input % Losses::kInputs;
  Outcome outcome = translate(parcel, sender);
  if (newcomer && (sender.member != nullptr || sender.has_room)) {
    ++(sender.member != nullptr ? tally_.bound_senders : tally_.unbound_senders);
    senders_.emplace(key, std::move(newcomer));
  }
  if (!is_refusal(outcome.fate)) sender.digests[sender.messages++ % sender.digests.size()] = digest;
  sender.heard = now_.mono;
  return outcome;
}

std::optional<Shard::Outcome> Shard::check_seal(const geonet::Seal& seal, geonet::Service purpose) {
  const geonet::Verdict verdict = verifier_.verify(seal, time_.time_at(now_), purpose);
  if (verdict == geonet::Verdict::kValid) return std::nullopt;
  return Outcome{
      static_cast<Fate>(raw(Fate::kCertificateNotSeen) + raw(verdict) -
                        raw(geonet::Verdict::kCertificateNotSeen)),
      fmt::format("the certificate {} {}", geonet::text_of(seal.signer), kCauseOfVerdict[raw(verdict)])};
}

Shard::Outcome Shard::translate(const Parcel& parcel, Sender& sender) {
  using v2x::Translation;
  const auto& seal = parcel.envelope.seal;
  std::optional<Outcome> untimely;
  WallTime dated;
  Translation translation =
      sender.translator.translate(parcel.envelope, time_.time_at(now_), [&](WallTime date) {
        dated = date;
        untimely = check_date(date, sender);
        // A message may give only its seconds, which come round again.
        if (!untimely && seal && seal->made + kMostMisdating < date)
          untimely = check_date(seal->made, sender);
        if (!untimely && seal && sender.member != nullptr)
          sender.trail.add(date, *parcel.bytes, verifier_.signer_of(*seal).bytes, now_.mono);
        return !untimely;
      });
  if (translation.outcome == Translation::kOtherService) return {Fate::kOtherService};
  // Noise must not take a sender's room.
  const bool is_noise =
      translation.outcome == Translation::kRefused && translation.flaw == Translation::kMalformed;
  if (sender.member == nullptr && !sender.has_room && !is_noise)
    sender.has_room = commons_.take_unbound_room();
  if (untimely) return *untimely;
  if (translation.outcome == Translation::kRefused) return {kFateOfFlaw[translation.flaw], translation.cause};
  const bool lacks_room = sender.member == nullptr && !sender.has_room;
  if (lacks_room && commons_.takes_unbound)
    lacks_.note(translation.report.position, translation.farthest_m + kStrayM, now_.mono);
  if (translation.is_too_long && commons_.takes_unbound && sender.member == nullptr)
    lacks_.note(translation.report.position, kFarthestRumourM + kStrayM, now_.mono);
  if (lacks_room)
    return {Fate::kUnbound,
            fmt::format("station {} is bound to no vehicle, and there is no room for more such",
                        parcel.envelope.station_id)};
  if (sender.translator.is_waiting()) {
    waits_.push_back({parcel.arrived, time_.time_at(now_), sender.key});
    sender.trail.keep(dated);
  }
  if (translation.outcome == Translation::kReport) {
    sender.trail.keep(std::min(dated, translation.report.measured));
    return report(translation, parcel.arrived, sender);
  }
  if (translation.outcome == Translation::kMerged) return {Fate::kMerged};
  return {translation.outcome == Translation::kSegment ? Fate::kSegment : Fate::kRepeated};
}

std::optional<Shard::Outcome> Shard::check_date(WallTime date, Sender& sender) {
  if (sender.member != nullptr || tally_.bound_senders == 0) time_.hear_sender(sender.key.number, date, now_);
  if (sender.member != nullptr) commons_.nodes.seconders().hear(sender.key.number, date, now_);
  const Duration lead = date - time_.time_at(now_);
  if (std::chrono::abs(lead) <= kMostMisdating) {
    // A clock that had made the stray date would not go on to make one that is much earlier.
    const bool has_recovered = sender.stray_date && date < *sender.stray_date - kMostMisdating;
    if (has_recovered || now_.mono >= sender.distrusted_until) return std::nullopt;
    return Outcome{Fate::kEarly, "its clock was ahead a moment ago"};
  }
  ask_the_time(date);
  if (lead > 0s) {
    const bool is_alone = now_.mono >= sender.distrusted_until || sender.stray_date == date;
    sender.stray_date = is_alone ? std::optional(date) : std::nullopt;
    sender.distrusted_until =
        std::max(sender.distrusted_until, now_.mono + std::min(lead + kMostMisdating, kLongestDistrust));
    return Outcome{Fate::kEarly, fmt::format("it is dated {:.1f} s ahead: check its clock", seconds(lead))};
  }
  // Neither a replay nor a sender that is always late shows a stall.
  if (sender.member != nullptr && sender.core && date > sender.date && now_.mono - sender.reported < kBreak) {
    commons_.losses.note_late(sender.core->steering().region, sender.key.number, now_.mono);
    if (!sender.came_late) sender.came_late = now_.mono;
  }
  return Outcome{Fate::kLate,
                 fmt::format("it is dated {:.1f} s ago: it was delayed or replayed, or its clock is slow",
                             seconds(-lead))};
}

Shard::Outcome Shard::report(v2x::Translation& translation, Instant arrived, Sender& sender) {
  Report& report = translation.report;
  // Its objects must show meanwhile, so it goes as a stranger, who is a vehicle just if it has a size.
  const bool is_doubted = translation.is_list && sender.may_pass_on_hearsay();
  const bool is_rumour = is_doubted || sender.member == nullptr;
  if (translation.left_out > 0 ||
      (is_rumour && commons_.takes_unbound && translation.farthest_m > kFarthestRumourM))
    lacks_.note(report.position, translation.farthest_m + kStrayM, now_.mono);
  if (is_doubted && !commons_.takes_unbound) return {Fate::kWarmingUp};
  if (sender.member != nullptr) {
    if (is_doubted != is_unbound(sender.id)) {
      end_run(sender);
      sender.id = is_doubted ? sender.id_as_a_stranger() : sender.member->id();
    }
    if (is_doubted && sender.member->outfit.station == Station::kVehicle) v2x::give_a_length(report);
    if (is_doubted && sender.member->outfit.station == Station::kRoadside) report.size = {};
    sender.omissions.note(translation);
    report.follows_loss |= sender.member->thinned && follows_loss(sender);
  }
  if (const auto fault = submit(report, arrived, sender)) return {Fate::kUnusable, std::string(*fault)};
  tally_.unbound_reports += sender.member == nullptr ? 1 : 0;
  tally_.reports_after_loss += report.follows_loss ? 1 : 0;
  sender.reported = arrived;
  sender.awaited_since = std::min(sender.awaited_since, arrived);
  sender.position = report.position;
  sender.farthest_m = std::max(sender.farthest_m - 1, translation.farthest_m);
  if (!sender.served.segment && !is_doubted && !sender.trail.is_empty())
    sender.served = {sender.core->steering(), {}, report.position, arrived};
  sender.date = std::max(sender.date, report.measured);
  sender.came_late.reset();
  return {is_doubted ? Fate::kWarmingUp : Fate::kReported};
}

void Shard::end_waits() {
  for (; !waits_.empty() && now_.mono - waits_.front().arrived >= v2x::Parts::kLongestWait;
       waits_.pop_front()) {
    const auto known = senders_.find(waits_.front().sender);
    auto translation =
        known != senders_.end() ? known->second->translator.end_wait(waits_.front().came) : std::nullopt;
    if (translation) report(*translation, waits_.front().arrived, *known->second);
  }
}

bool Shard::follows_loss(const Sender& sender) const {
  const Losses& losses = commons_.losses;
  return sender.reported <=
             std::max(losses.last(sender.key.number), losses.last_on(sender.inputs)) + kLossIsToldFor ||
         (sender.came_late && commons_.losses.was_stalled(sender.core->steering().region, *sender.came_late));
}

// ---- The cluster

std::optional<std::string_view> Shard::submit(const Report& report, Instant due, Sender& sender) {
  if (!sender.core) {
    const client::CoreOptions options{.declines_objects = true,
                                      .revoked_keys = revoked_keys_,
                                      .sends_whole = sender.member != nullptr && sender.member->thinned,
                                      .last_known = commons_.nodes.contacts()};
    sender.core = std::make_unique<client::Core>(sender.credentials(), sender, options);
    by_run_[sender.core->run()] = &sender;
  }
  sender.core->set_clock_is_seconded(time_.offset() == 0s && commons_.nodes.seconders().bear_out(now_));
  sender.core->set_signers(sender.signers.at(now_.mono));
  const auto fault = sender.core->submit(report, due, corrected_now());
  if (!fault) sender.unsettled.push_back(report.position);
  set_alarm(sender);
  return fault;
}

void Shard::end_run(Sender& sender) {
  if (sender.core) by_run_.erase(sender.core->run());
  sender.core.reset();
  sender.unsettled.clear();
  sender.alarm = sender.awaited_since = Instant::max();
  sender.came_late.reset();
}

// It lay within reach of its sender's last place. With none, it may have been on any road.
void Shard::note_shed(SenderKey key, Instant now) {
  if (!key.is_bound() && !commons_.takes_unbound) return;
  const auto known = senders_.find(key);
  if (known == senders_.end() || !known->second->core) {
    unplaced_ = now;
  } else if (const Sender& sender = *known->second; !sender.is_refused) {
    const auto silent_s = static_cast<float>(seconds(now - sender.reported));
    lacks_.note(sender.position, sender.farthest_m + kStrayM * std::max(silent_s, 1.0F), now);
  }
}

void Shard::find_lacks() {
  find_lacks_at_ = now_.mono + kFindLacksEvery;
  if (now_.mono - std::max(unplaced_, commons_.losses.last_drop()) < Lacks::kTellEvery)
    lacks_.note_anywhere(now_.mono);
  if (tally_.unbound_senders == 0) return;
  for (const auto& [key, sender] : senders_) {
    if (!key.is_bound() && sender->core && now_.mono - kDeadline > sender->awaited_since &&
        !sender->is_refused)
      sender->note_lack();
  }
}

void Shard::tell_of_lacks() {
  for (const std::size_t road : lacks_.take_due(now_.mono)) {
    std::unique_ptr<Sender>& listener = at_roads_[road];
    if (!listener) listener = new_listener();
    listener->heard = now_.mono;
    submit({.measured = time_.time_at(now_),
            .position = key_->roads[road].post,
            .range_m = 0,
            .is_cut_short = true},
           now_.mono, *listener);
  }
}

std::unique_ptr<Shard::Sender> Shard::new_listener() {
  auto listener = std::make_unique<Sender>(*this, SenderKey{SenderKey::kStation});
  listener->id = listener_id(outlet_.random());
  return listener;
}

// If the clock here is wrong, no message passes, and so none brings the frame that would show it.
void Shard::ask_the_time(WallTime rumoured) {
  if (time_.is_confirmed(now_.mono) || now_.mono < ask_the_time_at_ || key_->roads.empty()) return;
  ask_the_time_at_ = now_.mono + kAskTheTimeEvery;
  // A node answers a report that is early, and none that is late.
  listen(std::max(rumoured, time_.time_at(now_)));
}

void Shard::keep_in_touch() {
  if (now_.mono - std::max(commons_.nodes.heard(), listened_) >= kKeepInTouchEvery && !key_->roads.empty())
    listen(time_.time_at(now_));
}

void Shard::listen(WallTime date) {
  if (!listener_) listener_ = new_listener();
  // The nodes that it last knew may have retired since.
  if (now_.mono - std::exchange(listened_, now_.mono) > 2 * kKeepInTouchEvery) end_run(*listener_);
  const LatLon place = key_->roads[outlet_.random() % key_->roads.size()].post;
  submit({.measured = date, .position = place, .range_m = 0}, now_.mono, *listener_);
}

void Shard::on_datagram(ByteView datagram, Now now) {
  now_ = now;
  const auto run = client::run_of(datagram);
  if (!run) return;
  const auto known = by_run_.find(*run);
  if (known == by_run_.end()) return couriers_.on_datagram(*run, datagram, now.mono);
  client::Core& core = *known->second->core;
  core.on_datagram(datagram, now.mono);
  if (core.revoked_keys().size() > revoked_keys_.size())
    revoked_keys_.assign(core.revoked_keys().begin(), core.revoked_keys().end());
  set_alarm(*known->second);
}

void Shard::on_scene(const Sender& sender, const client::Delivered& scene) {
  commons_.nodes.note(sender.core->steering().contacts, now_.mono);
  if (time_.hear_cluster(scene.held->frame.head.time, scene.freshness.due, now_)) {
    tally_.clock_offset = time_.offset();
    commons_.losses.note(now_.mono);
    for (auto& [key, each] : senders_) each->distrusted_until = {};
  }
  if (sender.member != nullptr) outlet_.locate(sender.key.number, scene.held->frame.head.segment, now_.mono);
}

// ---- Time passes

void Shard::set_alarm(Sender& sender) {
  const Instant deadline = sender.core->next_deadline();
  if (deadline < sender.alarm) alarms_.emplace(sender.alarm = deadline, sender.core->run());
}

void Shard::tick(Now now) {
  now_ = now;
  while (!alarms_.empty() && alarms_.top().first <= now.mono) {
    const auto [instant, run] = alarms_.top();
    alarms_.pop();
    const auto known = by_run_.find(run);
    if (known == by_run_.end() || known->second->alarm != instant) continue;
    known->second->alarm = Instant::max();
    known->second->core->tick(now.mono);
    set_alarm(*known->second);
  }
  end_waits();
  couriers_.tick(corrected_now());
  if (now.mono >= find_lacks_at_) find_lacks();
  tell_of_lacks();
  if (now.mono >= sweep_at_) sweep();
}

Instant Shard::next_deadline() const {
  return std::min({sweep_at_, couriers_.next_deadline(), lacks_.next_due(),
                   waits_.empty() ? sweep_at_ : waits_.front().arrived + v2x::Parts::kLongestWait,
                   alarms_.empty() ? sweep_at_ : alarms_.top().first});
}

void Shard::sweep() {
  sweep_at_ = now_.mono + kSweepEvery;
  keep_in_touch();
  absl::erase_if(at_roads_, [&](const auto& entry) {
    const bool is_idle = now_.mono - entry.second->heard >= kUnboundAreKeptFor;
    if (is_idle) end_run(*entry.second);
    return is_idle;
  });
  absl::erase_if(senders_, [&](const auto& entry) {
    Sender& sender = *entry.second;
    if (now_.mono - sender.heard < (sender.member != nullptr ? kBoundAreKeptFor : kUnboundAreKeptFor))
      return false;
    --(sender.member != nullptr ? tally_.bound_senders : tally_.unbound_senders);
    commons_.unbound_room += sender.has_room ? 1 : 0;
    end_run(sender);
    return true;
  });
  tally_.complaints = complaints_.current(now_.mono);
  for (const auto& [key, sender] : senders_) {
    if (sender->member == nullptr) continue;
    sender->trail.forget_old(now_.mono);
    Served& served = sender->served;
    if (!served.by.contacts.empty() && now_.mono - served.at > kGoneAfter && !served.has_offered_trail)
      served.has_offered_trail = couriers_.offer(sender->trail, sender->address());
    for (std::string& phrase : sender->omissions.phrases(sender->translator))
      tally_.complaints.push_back({sender->member->name, true, "omission", std::move(phrase)});
    // One list may only be on its way.
    const std::size_t lists = sender->translator.incomplete_lists();
    if (lists <= sender->incomplete_lists + 1) continue;
    sender->incomplete_lists = lists - 1;
    complaints_.note(sender->member->name, true, "segment", "its lists lack segments, and are left out",
                     now_.mono);
  }
}

}  // namespace harborline::gateway
