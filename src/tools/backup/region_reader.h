#pragma once

#include <mutex>

#include "backup/gathering.h"
#include "link/operator_client.h"

namespace harborline::backup {

// Reads regions' records from their leaders, through any change of leader. Safe across threads.
class RegionReader final : public Source {
 public:
  // A read fails once it has got no further for as long as `patience`.
  RegionReader(link::OperatorClient& client, Duration patience);

  Entries entries(host::AskRecords question) override;
  Bytes dossier(VehicleId vehicle) override;
  Epoch highest_epoch();

 private:
  std::optional<NodeId> leader_of(RegionId region, Instant known_since);
  // Or why not.
  std::variant<host::RecordPage, std::string> ask(std::optional<NodeId> leader,
                                                  const host::AskRecords& question);

  link::OperatorClient& client_;
  Duration patience_;
  std::mutex mutex_;
  std::map<NodeId, std::mutex> turns_;
  Epoch highest_epoch_{};
  std::mutex survey_mutex_;
  std::map<RegionId, NodeId> leaders_;
  Instant surveyed_ = Instant::min();
};

}  // namespace harborline::backup
