// What the replicas of one region say to each other, and the header that each stores.
#pragma once

#include <variant>

#include "replica/copy.h"
#include "replica/membership.h"
#include "replica/vouch.h"

namespace harborline::replica {

// The first byte of every message and header.
inline constexpr std::uint8_t kFormat = 1;

struct Header {
  std::uint8_t format = kFormat;
  Epoch promise{};
  std::optional<Version> version;  // Empty at a node that has left the region, or is yet to join it.
  Membership membership;

  void fields(auto& io) { io(format, promise, version, membership); }
};

// Says what the changes at the end of its message lead from, and to.
struct Patch {
  std::optional<Version> base;  // Empty: they are the whole state.
  Version version;
  Membership membership;

  void fields(auto& io) { io(base, version, membership); }
};

enum class Fitness : std::uint8_t { kFit, kSlowDisk, kRetiring, kFailedDisk, kLast = kFailedDisk };

// From the leader of the patch's epoch.
struct Append {
  std::uint64_t serial = 0;  // Names the request. Reminders repeat it.
  std::uint64_t beat = 0;    // Counts the epoch's commits, those that need no disk too.
  bool stalled = false;
  Patch patch;

  void fields(auto& io) { io(serial, beat, stalled, patch); }
};

struct Ack {
  Epoch epoch{};
  std::uint64_t serial = 0;
  std::uint64_t beat = 0;
  Version version;  // What the follower has synced, whether or not the patch fitted.
  Fitness fitness{};

  void fields(auto& io) { io(epoch, serial, beat, version, fitness); }
};

// The sender is fenced against an Append or Prepare of `epoch`.
struct Refusal {
  Epoch epoch{};
  Epoch promise{};

  void fields(auto& io) { io(epoch, promise); }
};

// A probe to the leader, and to the other follower a request to probe too.
struct Doubt {
  bool given_up = false;   // The sender has given up on the leader, and would promise another.
  std::uint32_t rank = 0;  // Of two that have given up, the lower stands.
  Epoch promise{};

  void fields(auto& io) { io(given_up, rank, promise); }
};

// A leader's or candidate's answer to a Doubt.
struct Alive {
  Epoch epoch{};
  bool stalled = false;

  void fields(auto& io) { io(epoch, stalled); }
};

struct Prepare {
  Epoch epoch{};
  std::uint64_t nonce = 0;
  Version version;

  void fields(auto& io) { io(epoch, nonce, version); }
};

struct Promise {
  std::uint64_t nonce = 0;
  Patch patch;

  void fields(auto& io) { io(nonce, patch); }
};

// The leader asks a follower to take over now.
struct Handover {
  Version version;

  void fields(auto& io) { io(version); }
};

// From a recovering replica.
struct Inquiry {
  std::uint64_t nonce = 0;
  bool fetch = false;  // Send the state too.
  std::optional<Version> version;

  void fields(auto& io) { io(nonce, fetch, version); }
};

struct Answer {
  std::uint64_t nonce = 0;
  bool blank = false;   // The sender's disk has no trace of the region.
  bool served = false;  // It knows of a recent commit.
  Epoch promise{};
  Generation settled = 0;      // Seats up to this generation may vote.
  std::optional<Patch> patch;  // Empty if it has no state.

  void fields(auto& io) { io(nonce, blank, served, promise, settled, patch); }
};

// The leader asks an outsider whether it could take a seat.
struct Invite {};
struct Accept {};
// The sender's disk has failed.
struct Resign {};
// The receiver's seat is gone, as the message's roster shows.
struct Unseated {};

// A vouch goes to the node that has the newest copy.
using Body = std::variant<Append, Ack, Refusal, Doubt, Alive, Prepare, Promise, Handover, Inquiry, Answer,
                          Invite, Accept, Resign, Unseated, VouchRecord>;

struct Message {
  std::uint8_t format = kFormat;
  Roster roster;  // The newest that the sender knows.
  Body body;
  Changes changes;

  void fields(auto& io) { io(format, roster, body, changes); }
};

// A Message whose changes are the values of `keys` in `copy`.
Bytes encode_message(const Roster& roster, const Body& body, const Copy& copy, const std::vector<Key>& keys);

// Each is empty unless the bytes are well formed and of this format.
std::optional<Message> decode_message(ByteView bytes);
std::optional<Header> decode_header(ByteView bytes);

}  // namespace harborline::replica
