#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>

#include "wire/check_budget.h"
#include "wire/cover.h"
#include "wire/scene_codec.h"

namespace harborline::wire {

struct Incomplete {
  bool introduction = false;  // It only introduces its sender. Otherwise it is a fragment or a spare.
  std::optional<std::uint16_t> dismissals_known;  // An introduction may say.
};

// A node's end of the vehicles' protocol: certificates, shared keys, replays, rate limits and fragments. No
// I/O.
class Responder {
 public:
  using Opened = std::variant<const Request*, Incomplete, Refusal>;
  // Who a certificate's holder is today, or nothing if it is revoked.
  using HolderOf = std::function<std::optional<Identity>(const Certificate&)>;
  // Whether the signed cluster file lists a certificate, which then needs no check of its own.
  using IsListed = std::function<bool(const Certificate&)>;

  Responder(NodeId self, const SecretKey& key, const PublicKey& authority, HolderOf holder_of, Random random,
            IsListed is_listed = {});
  ~Responder();

  // The request is valid until the next call. A refusal here is to be counted, and never answered.
  Opened open(ByteView datagram, const Endpoint& from, Instant now, Duration waited = {});
  // Whose the datagram says that it is, which anyone can forge. It costs no cipher. It is for a node that
  // may drop the datagram unopened, so its sender is not told of gaps as if its radio had made them.
  std::optional<VehicleId> claimed_sender(ByteView datagram);
  // Of the sender of the request that was opened last.
  const PublicKey& sender_key() const { return sender_key_; }
  RunId sender_run() const { return sender_run_; }  // Or of the introduction.
  // Appends the answer's datagrams to `out`, with the spares that the vehicle asked for. Appends nothing if
  // it is not known here.
  Volley seal(VehicleId vehicle, const Answer& answer, Bytes& out, Instant now = {});

  // While it is, an answer may wait long after it is sealed. So it tells no time at the node, or its vehicle
  // would take that wait for a full cell's.
  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }
  void set_dismissals_tally(std::uint8_t tally) { dismissals_tally_ = tally; }
  // Asks `holder_of` again of every known sender.
  void revocations_changed();
  // Forgets idle senders. Call it about once a second.
  void sweep(Instant now);

  std::size_t known_senders() const { return senders_.size(); }
  // Each costs about a hundred ordinary datagrams.
  std::uint64_t certificates_checked() const { return certificates_checked_; }

 private:
  struct Run;
  struct Sender;
  struct Gateway;

  Opened open_certified(const CertifiedHeader& header, const Sealed& sealed, const Endpoint& from,
                        Instant now);
  Opened open_ticketed(const TicketedHeader& header, const Sealed& sealed, Instant now);
  std::variant<Sender*, Refusal> admit(const Certificate& certificate, const Sealed& sealed,
                                       const Endpoint& from, Instant now);
  std::variant<Sender*, Refusal> admit_carried(const Certificate& certificate, const Identity& holder,
                                               const Sealed& sealed, Instant now);
  Sender* find(const Certificate& certificate);
  Run& run_of(Sender& sender, RunId id);
  Opened accept(Sender& sender, Run& run, const Sealed& sealed, const Piece& piece, RegionId region,
                Instant now);
  Opened read_request(Sender& sender, Run& run, ByteView message, RegionId region);
  void forget_if(const std::function<bool(Sender&)>& condition);

  NodeId self_;
  SecretKey key_;
  PublicKey public_key_;
  PublicKey authority_;
  HolderOf holder_of_;
  Random random_;
  IsListed is_listed_;

  // A vehicle is one sender by its own key, and one more for each gateway that carries it.
  absl::flat_hash_map<VehicleId, absl::InlinedVector<std::unique_ptr<Sender>, 1>> senders_;
  absl::flat_hash_map<PublicKey, std::unique_ptr<Gateway>> gateways_;
  absl::flat_hash_map<Ticket, Sender*> tickets_;
  std::size_t unbound_senders_ = 0;
  CheckBudget checks_;
  std::uint64_t certificates_checked_ = 0;
  Instant next_sweep_ = Instant::min();

  OpenBuffer buffer_{};
  Instant arrived_;  // The datagram that is being opened.
  Bytes joined_;
  Bytes rebuilt_;
  Bytes answer_;
  Request request_;
  PublicKey sender_key_{};
  RunId sender_run_{};
  bool is_overloaded_ = false;
  std::uint8_t dismissals_tally_ = 0;
};

}  // namespace harborline::wire
