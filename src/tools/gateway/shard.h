// All that a gateway decides for its share of the senders, with no I/O and no clock.
#pragma once

#include <queue>

#include "client/core.h"
#include "gateway/commons.h"
#include "gateway/couriers.h"
#include "gateway/lacks.h"
#include "gateway/sorter.h"
#include "gateway/tally.h"
#include "gateway/time_base.h"
#include "geonet/verifier.h"

namespace harborline::v2x {
struct Translation;
}  // namespace harborline::v2x

namespace harborline::gateway {

// Checks each message's seal and date, translates it, and reports it as its sender's own client would.
class Shard {
 public:
  // A message whose date is further than this from the time of day is refused, as a node would a late one.
  static constexpr Duration kMostMisdating = 500ms;

  Shard(const roster::GatewayKey& key, geonet::Verifier verifier, Commons& commons, Outlet& outlet,
        Instant started);
  ~Shard();

  // Keeps all that it knows of each sender that stays as it was. The last key must outlast the call.
  void change_key(const roster::GatewayKey& key);

  Fate take(const Parcel& parcel, Now now);
  void on_datagram(ByteView datagram, Now now);
  // Call it by next_deadline.
  // A message of that sender was dropped unread.
  void note_shed(SenderKey key, Instant now);
  void tick(Now now);
  Instant next_deadline() const;

  // From any thread.
  bool is_warming_up(Instant now) const;
  // Its complaints may be a second old.
  const Tally& tally() const { return tally_; }

 private:
  struct Sender;
  struct Outcome {
    Fate fate{};
    std::string cause;
  };
  // A part that left its list waiting.
  struct Wait {
    Instant arrived;
    WallTime came;  // As its translator was told.
    SenderKey sender;
  };
  using Alarm = std::pair<Instant, wire::RunId>;

  Outcome receive(const Parcel& parcel);
  Outcome receive_as(SenderKey key, const Parcel& parcel, std::size_t digest);
  void complain(const Parcel& parcel, Fate fate, std::string cause);
  std::optional<Outcome> check_seal(const geonet::Seal& seal, geonet::Service purpose);
  Outcome translate(const Parcel& parcel, Sender& sender);
  std::optional<Outcome> check_date(WallTime date, Sender& sender);
  Outcome report(v2x::Translation& translation, Instant arrived, Sender& sender);
  void end_waits();
  bool follows_loss(const Sender& sender) const;
  std::optional<std::string_view> submit(const Report& report, Instant due, Sender& sender);
  void end_run(Sender& sender);
  void find_lacks();
  void tell_of_lacks();
  std::unique_ptr<Sender> new_listener();
  void ask_the_time(WallTime rumoured);
  void listen(WallTime date);
  void keep_in_touch();
  void on_scene(const Sender& sender, const client::Delivered& scene);
  void set_alarm(Sender& sender);
  void sweep();
  Now corrected_now() const { return {now_.mono, time_.time_at(now_)}; }

  const roster::GatewayKey* key_;
  geonet::Verifier verifier_;
  Commons& commons_;
  Outlet& outlet_;
  Instant started_;

  Now now_;
  TimeBase time_;
  Instant ask_the_time_at_;
  Instant listened_;
  Instant sweep_at_;
  std::unique_ptr<Sender> listener_;  // Its frames tell the time when no sender's do.
  absl::flat_hash_map<SenderKey, std::unique_ptr<Sender>> senders_;
  Lacks lacks_{key_->roads};
  Instant find_lacks_at_;
  Instant unplaced_{-1h};  // When it last shed a message that could have come from anywhere.
  absl::flat_hash_map<std::size_t, std::unique_ptr<Sender>> at_roads_;  // Listeners that tell of those.
  absl::flat_hash_map<wire::RunId, Sender*> by_run_;
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms_;
  std::deque<Wait> waits_;
  std::vector<wire::PublicKey> revoked_keys_;  // The most that any sender has learnt of.
  Couriers couriers_{outlet_};
  Complaints complaints_;
  Tally tally_;
};

}  // namespace harborline::gateway
