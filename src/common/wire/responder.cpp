#include "wire/responder.h"

#include <utility>

#include "base/prefetch.h"
#include "model/unbound.h"
#include "wire/reassembler.h"
#include "wire/report_codec.h"
#include "wire/request_delta.h"

namespace harborline::wire {
namespace {

// More of either would let one vehicle take more of a node. The datagrams are enough for the largest reports
// with all their spares.
constexpr Rate kReportRate{.per_second = 60, .burst = 40};
constexpr Rate kDatagramRate{.per_second = 600, .burst = 400};
constexpr std::size_t kMaxReportPieces = 8;
constexpr std::size_t kMaxGatewaysPieces = 72;  // Enough for a signed message of 64 KiB.
// A base is let go once a delta names one this much later. Fewer loses a delta that many have overtaken.
constexpr std::uint16_t kBasesForStragglers = 6;

// Longer spares a returning vehicle its key agreement and recognises older replays, for 400 bytes a vehicle.
constexpr Duration kForgetAfter = 5min;
constexpr Duration kSweepEvery = 10s;
constexpr std::size_t kMaxSenders = 100'000;
constexpr std::size_t kMaxRunsPerSender = 8;

// Anyone can be any number of unbound senders, so a gateway's share one allowance of datagrams. More shows
// more of them, and takes more of a lane from the vehicles that have weight. This is a gateway's usual 1,000,
// with two datagrams ten times a second.
constexpr Rate kUnboundRate{.per_second = 20'000, .burst = 4000};
// With that rate and the sweeps, this bounds how many are remembered.
constexpr Duration kForgetUnboundAfter = 2s;

}  // namespace

// One life of a client. A restart is a new run with counters of its own, so it is never locked out.
struct Responder::Run {
  struct Recent {
    std::uint32_t sequence = 0;
    bool was_ticketed = false;
    Instant arrived;
    Bytes request;
  };

  // It goes by the low bits, as a delta names its base.
  const Recent* find(std::uint16_t sequence) const {
    const Recent* one = recent.empty() ? nullptr : &recent[sequence % kBasesKept];
    return one != nullptr && !one->request.empty() && static_cast<std::uint16_t>(one->sequence) == sequence
               ? one
               : nullptr;
  }

  // Its client has moved on to a later base. The memory is free for the next request.
  Bytes retire(std::uint16_t sequence) {
    return find(sequence) != nullptr ? std::exchange(recent[sequence % kBasesKept].request, {}) : Bytes();
  }

  void keep(Recent latest) {
    recent.resize(kBasesKept);
    Recent& slot = recent[latest.sequence % kBasesKept];
    if (slot.request.empty() || static_cast<std::int32_t>(latest.sequence - slot.sequence) >= 0)
      slot = std::move(latest);
  }

  AnswerCover cover_of(std::uint32_t sequence, Instant now) const {
    const Recent* asked = find(sequence);
    if (asked == nullptr) return {ticket, false, receipt, UINT8_MAX};
    return {asked->was_ticketed ? std::nullopt : std::optional(ticket), true, receipt,
            static_cast<std::uint8_t>(std::clamp<std::int64_t>((now - asked->arrived) / 1ms, 0, UINT8_MAX))};
  }

  RunId id{};
  Ticket ticket{};
  std::uint32_t counter = 0;  // Of its answers' datagrams.
  ReplayWindow window;
  Receipt receipt;
  bool excuses_gap = true;
  Protection protection;
  // They go with the ticket, so a node that takes a ticket has the base of any delta that comes under it.
  std::vector<Recent> recent;
  std::optional<std::uint32_t> last_sequence;
  bool names_signers = false;
  bool wants_held = false;
  bool wants_city = false;
  NodeId newest_node{};
  Instant last_ticketed = Instant::min();  // A replay can't move it, so replays can't crowd out a live run.
};

struct Responder::Gateway {
  std::optional<SharedKeys> keys;
  Allowance<kUnboundRate> unbound;
};

struct Responder::Sender {
  bool is_spent(Instant now) const {
    return datagrams.spent(now) || (ration != nullptr && ration->spent(now));
  }

  Certificate certificate;
  Identity identity;
  SharedKeys keys;
  Instant last_heard;
  Allowance<kDatagramRate> datagrams;
  Allowance<kReportRate> reports;
  Allowance<kUnboundRate>* ration = nullptr;
  absl::InlinedVector<Run, 1> runs;
  Reassembler reassembler;
};

Responder::Responder(NodeId self, const SecretKey& key, const PublicKey& authority, HolderOf holder_of,
                     Random random, IsListed is_listed)
    : self_(self),
      key_(key),
      public_key_(key.public_key()),
      authority_(authority),
      holder_of_(std::move(holder_of)),
      random_(std::move(random)),
      is_listed_(std::move(is_listed)) {}

Responder::~Responder() = default;

Responder::Opened Responder::open(ByteView datagram, const Endpoint& from, Instant now, Duration waited) {
  arrived_ = now - waited;
  const std::optional<Sealed> sealed = parse_datagram(datagram);
  if (!sealed) return Refusal::kMalformed;
  if (const auto* header = std::get_if<TicketedHeader>(&sealed->header))
    return open_ticketed(*header, *sealed, now);
  if (const auto* header = std::get_if<CertifiedHeader>(&sealed->header))
    return open_certified(*header, *sealed, from, now);
  return Refusal::kMalformed;
}

std::optional<VehicleId> Responder::claimed_sender(ByteView datagram) {
  const auto excuse = [](Sender* sender) {
    if (sender == nullptr) return;
    for (Run& run : sender->runs) run.excuses_gap = true;
  };
  const std::optional<Sealed> sealed = parse_datagram(datagram);
  if (!sealed) return std::nullopt;
  if (const auto* header = std::get_if<CertifiedHeader>(&sealed->header)) {
    excuse(find(header->certificate));
    return header->certificate.identity.vehicle;
  }
  const auto* header = std::get_if<TicketedHeader>(&sealed->header);
  const auto known = header != nullptr ? tickets_.find(header->ticket) : tickets_.end();
  if (known == tickets_.end()) return std::nullopt;
  excuse(known->second);
  return known->second->identity.vehicle;
}

Responder::Opened Responder::open_ticketed(const TicketedHeader& header, const Sealed& sealed, Instant now) {
  const auto known = tickets_.find(header.ticket);
  if (known == tickets_.end()) return Refusal::kUnauthenticated;
  Sender& sender = *known->second;
  if (sender.is_spent(now)) return Refusal::kTooFrequent;
  Run& run = *std::ranges::find(sender.runs, header.ticket, &Run::ticket);
  // The likely base has left the cache, and comes back while the cipher runs.
  if (const Run::Recent* last = run.find(run.last_sequence.value_or(0))) hint_items(last->request);
  const std::optional<Piece> piece = open_piece(sealed, sender.keys.receive, buffer_);
  if (!piece) return Refusal::kUnauthenticated;
  if (!run.window.accept(piece->counter)) return Refusal::kRepeated;
  run.last_ticketed = now;
  return accept(sender, run, sealed, *piece, header.region, now);
}

Responder::Opened Responder::open_certified(const CertifiedHeader& header, const Sealed& sealed,
                                            const Endpoint& from, Instant now) {
  const auto admitted = admit(header.certificate, sealed, from, now);
  if (const auto* refusal = std::get_if<Refusal>(&admitted)) return *refusal;
  Sender& sender = *std::get<Sender*>(admitted);
  const std::optional<Piece> piece = open_piece(sealed, sender.keys.receive, buffer_);
  if (!piece) return Refusal::kUnauthenticated;
  Run& run = run_of(sender, header.run);
  if (!run.window.accept(piece->counter)) return Refusal::kRepeated;
  run.names_signers = header.certificate.withdrawal == kNamesSigners;
  return accept(sender, run, sealed, *piece, header.region, now);
}

std::variant<Responder::Sender*, Refusal> Responder::admit(const Certificate& certificate,
                                                           const Sealed& sealed, const Endpoint& from,
                                                           Instant now) {
  Sender* sender = find(certificate);
  if (sender != nullptr && sender->is_spent(now)) return Refusal::kTooFrequent;
  // The identity that counts is the stored one, and only the stored key's owner can seal for it.
  if (sender != nullptr && (certificate.is_gateways ? sender->certificate.withdrawal <= certificate.withdrawal
                                                    : sender->certificate.signature == certificate.signature))
    return sender;
  const std::optional<Identity> holder = holder_of_(certificate);
  if (!holder) return Refusal::kRevoked;
  if (certificate.is_gateways && sender != nullptr) {
    // Two machines may share a key, and the next withdrawal must find the one with the older bindings.
    sender->certificate.withdrawal = certificate.withdrawal;
    return sender;
  }
  if (certificate.is_gateways) return admit_carried(certificate, *holder, sealed, now);

  // A listed certificate costs one key agreement however often it is copied, so it needs no budget, and no
  // forger can spend what its owner needs.
  const bool is_listed_newcomer = sender == nullptr && is_listed_ && is_listed_(certificate);
  if (!is_listed_newcomer && !checks_.allows(from, now)) return Refusal::kUnauthenticated;
  if (sender == nullptr && senders_.size() - unbound_senders_ >= kMaxSenders) return Refusal::kOverloaded;
  ++certificates_checked_;
  const auto keys = is_listed_newcomer || verify(authority_, certificate)
                        ? agree_as_node(key_, public_key_, certificate.key)
                        : std::nullopt;
  // Certificates travel in the clear, so any other changes nothing here until it comes with proof of its key.
  if (!keys || (!is_listed_newcomer && !open_piece(sealed, keys->receive, buffer_))) {
    checks_.charge(from, now);
    return Refusal::kUnauthenticated;
  }
  if (sender == nullptr) {
    sender = senders_[certificate.identity.vehicle].emplace_back(std::make_unique<Sender>()).get();
  } else {
    checks_.charge(from, now);  // Else swapping between two good certificates would buy endless checks.
  }
  sender->certificate = certificate;
  sender->identity = *holder;
  sender->keys = *keys;
  sender->last_heard = now;
  return sender;
}

// The signed cluster file lists the gateway's key, so proof of that is all it takes, at the cost of a
// datagram.
std::variant<Responder::Sender*, Refusal> Responder::admit_carried(const Certificate& certificate,
                                                                   const Identity& holder,
                                                                   const Sealed& sealed, Instant now) {
  std::unique_ptr<Gateway>& gateway = gateways_[certificate.key];
  if (!gateway) {
    ++certificates_checked_;
    gateway = std::make_unique<Gateway>(Gateway{agree_as_node(key_, public_key_, certificate.key)});
  }
  const std::optional<SharedKeys>& agreed = gateway->keys;
  if (!agreed) return Refusal::kUnauthenticated;
  Sender sender{.certificate = certificate,
                .identity = holder,
                .keys = keys_of_sender(*agreed, holder.vehicle),
                .last_heard = now,
                .ration = is_stranger(holder.vehicle) ? &gateway->unbound : nullptr};
  const bool takes_room = is_unbound(holder.vehicle) && !senders_.contains(holder.vehicle);
  // Half of the room is kept for listeners.
  const std::size_t room = is_listener(holder.vehicle) ? kMaxSenders : kMaxSenders / 2;
  if (sender.is_spent(now) || (takes_room && unbound_senders_ >= room)) return Refusal::kTooFrequent;
  if (!open_piece(sealed, sender.keys.receive, buffer_)) return Refusal::kUnauthenticated;
  unbound_senders_ += takes_room ? 1 : 0;
  return senders_[holder.vehicle].emplace_back(std::make_unique<Sender>(std::move(sender))).get();
}

Responder::Sender* Responder::find(const Certificate& certificate) {
  const auto known = senders_.find(certificate.identity.vehicle);
  if (known == senders_.end()) return nullptr;
  for (const std::unique_ptr<Sender>& sender : known->second) {
    const Certificate& own = sender->certificate;
    if (own.is_gateways == certificate.is_gateways && (!own.is_gateways || own.key == certificate.key))
      return sender.get();
  }
  return nullptr;
}

Responder::Run& Responder::run_of(Sender& sender, RunId id) {
  if (const auto run = std::ranges::find(sender.runs, id, &Run::id); run != sender.runs.end()) return *run;
  if (sender.runs.size() == kMaxRunsPerSender) {
    const auto idlest = std::ranges::min_element(sender.runs, {}, &Run::last_ticketed);
    tickets_.erase(idlest->ticket);
    sender.runs.erase(idlest);
  }
  Run& run = sender.runs.emplace_back(Run{id, Ticket{random_()}, static_cast<std::uint32_t>(random_())});
  tickets_[run.ticket] = &sender;
  return run;
}

Responder::Opened Responder::accept(Sender& sender, Run& run, const Sealed& sealed, const Piece& piece,
                                    RegionId region, Instant now) {
  sender.last_heard = now;
  sender.datagrams.charge(now);
  if (sender.ration != nullptr) sender.ration->charge(now);
  if (std::exchange(run.excuses_gap, false)) run.receipt.start_at(piece.counter);
  run.receipt.note(piece.counter);
  if (piece.count > (sender.certificate.is_gateways && !is_unbound(sender.identity.vehicle)
                         ? kMaxGatewaysPieces
                         : kMaxReportPieces))
    return Refusal::kMalformed;
  const std::optional<ByteView> joined = sender.reassembler.add(raw(run.id), piece, joined_);
  sender_run_ = run.id;
  if (!joined || joined->empty()) return Incomplete{.introduction = joined.has_value()};
  if (const auto known = decode<std::uint16_t>(*joined)) return Incomplete{true, known};

  if (sender.reports.spent(now)) return Refusal::kTooFrequent;
  sender.reports.charge(now);
  Reader reader(*joined);
  RequestCover cover;
  reader(cover);
  run.protection = cover.for_answer;
  ByteView message = reader.rest();
  if (cover.base) {
    // So many later reports have overtaken it that it would be refused anyway.
    const Run::Recent* base = run.find(*cover.base);
    if (base == nullptr) return Refusal::kLate;
    if (!read_request_delta(base->request, message, rebuilt_)) return Refusal::kMalformed;
    message = rebuilt_;
  }
  const Opened opened = read_request(sender, run, message, region);
  if (!std::holds_alternative<const Request*>(opened)) return opened;
  Bytes kept = cover.base ? run.retire(*cover.base - kBasesForStragglers) : Bytes();
  kept.assign(message.begin(), message.end());
  run.keep(
      {request_.sequence, std::holds_alternative<TicketedHeader>(sealed.header), arrived_, std::move(kept)});
  return opened;
}

Responder::Opened Responder::read_request(Sender& sender, Run& run, ByteView message, RegionId region) {
  request_.signers.reset();
  if (run.names_signers && !take_signers(message, request_.signers)) return Refusal::kMalformed;
  Reader reader(message);
  request_.head_fields(reader);
  if (!read_report(reader.rest(), request_.report)) return Refusal::kMalformed;
  if (!request_.originals.empty() && !sender.certificate.is_gateways) return Refusal::kMalformed;
  request_.sender = sender.identity;
  request_.report.follows_loss &= sender.certificate.is_gateways;  // No vehicle writes its own excuse.
  request_.report.sector_is_partial &= sender.certificate.is_gateways;
  request_.report.is_cut_short &= sender.certificate.is_gateways;
  if (request_.report.ground.is_given() && !request_.report.sector_is_partial) return Refusal::kMalformed;
  // Nothing is enrolled of a stranger, so its gateway shows by a length that it is a vehicle.
  if (is_unbound(sender.identity.vehicle) && request_.report.size.length == 0)
    request_.sender.station = Station::kRoadside;
  sender_key_ = sender.certificate.key;
  request_.region = region;
  run.last_sequence = request_.sequence;
  request_.newest_node = run.newest_node = std::max(run.newest_node, request_.newest_node);
  run.wants_held = request_.wants_held;
  run.wants_city = request_.wants_city && !sender.certificate.is_gateways;
  return &request_;
}

Volley Responder::seal(VehicleId vehicle, const Answer& answer, Bytes& out, Instant now) {
  const auto known = senders_.find(vehicle);
  if (known == senders_.end()) return {};
  // Runs start their sequences at random, so the one that asked is the one whose sequence is near.
  const auto distance = [&](const Run& candidate) -> std::int64_t {
    if (!candidate.last_sequence) return INT64_MAX;
    return std::abs(std::int64_t{static_cast<std::int32_t>(*candidate.last_sequence - answer.sequence)});
  };
  const Sender* asker = nullptr;
  Run* nearest = nullptr;
  for (const std::unique_ptr<Sender>& sender : known->second) {
    for (Run& run : sender->runs) {
      if (nearest == nullptr || distance(run) < distance(*nearest))
        std::tie(asker, nearest) = std::pair(sender.get(), &run);
    }
  }
  if (nearest == nullptr) return {};
  Run& run = *nearest;
  answer_.clear();
  Writer writer(answer_);
  AnswerCover cover = run.cover_of(answer.sequence, now);
  if (is_overloaded_) cover.at_node_ms = UINT8_MAX;
  writer(cover);
  Answer head = answer;
  // A client that asks for no flag may read their byte as a bool.
  if (run.wants_held) head.dismissals_tally = dismissals_tally_;
  if (!run.wants_held) head.held.reset();
  if (run.wants_city) head.city = decode<CityId>(ByteView(authority_).first(sizeof(CityId)));
  head.head_fields(writer);
  if (asker->certificate.is_gateways) flag_byte(writer, head.wants_originals, head.reads_ground);
  writer.append(answer.scene.data(), answer.scene.size());
  return seal_message(AnswerHeader{self_, run.id}, answer_, asker->keys.send, run.counter, random_, out,
                      run.protection);
}

void Responder::revocations_changed() {
  forget_if([&](Sender& sender) {
    const std::optional<Identity> holder = holder_of_(sender.certificate);
    if (holder) sender.identity = *holder;
    return !holder;
  });
}

void Responder::sweep(Instant now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + kSweepEvery;
  checks_.forget_old(now);
  forget_if([&](Sender& sender) {
    if (now - sender.last_heard > kBasesKeptFor) {
      for (Run& run : sender.runs) run.recent = std::vector<Run::Recent>();
    }
    return now - sender.last_heard > (sender.ration != nullptr ? kForgetUnboundAfter : kForgetAfter);
  });
}

void Responder::forget_if(const std::function<bool(Sender&)>& condition) {
  const auto forgets = [&](const std::unique_ptr<Sender>& sender) {
    if (!condition(*sender)) return false;
    for (const Run& run : sender->runs) tickets_.erase(run.ticket);
    return true;
  };
  for (auto& [vehicle, senders] : senders_)
    senders.erase(std::remove_if(senders.begin(), senders.end(), forgets), senders.end());
  absl::erase_if(senders_, [](const auto& entry) { return entry.second.empty(); });
  unbound_senders_ =
      std::ranges::count_if(senders_, [](const auto& entry) { return is_unbound(entry.first); });
}

}  // namespace harborline::wire
