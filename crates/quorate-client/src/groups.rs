//! A client's drivers, one for each group, and the task that keeps their endpoints as the cluster document has them.

use std::sync::Arc;

use arc_swap::ArcSwap;
use quorate_api::config::Endpoint;
use quorate_api::config::public_document::PublicDocument;
use quorate_api::{ApiError, ErrorCode};
use quorate_types::{GroupId, IntentKey, Slot};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::datagrams::DatagramSockets;
use crate::directory::Target;
use crate::discovery::Discovery;
use crate::driver::{Driver, StreamEvent};
use crate::executor_client::{ExecutorClient, ReconnectBackoff};
use crate::options::ClientOptions;

#[derive(Clone)]
pub(crate) struct Group {
    pub name: GroupId,
    pub driver: Arc<Driver>,
    /// By endpoint index.
    pub executors: Vec<Result<ExecutorClient, ApiError>>,
}

#[derive(Default)]
pub(crate) struct Routes {
    pub groups: Vec<Group>,
    pub document: Option<Arc<PublicDocument>>,
    /// Those of `groups`, and the earlier ones, which may still have open calls.
    pub drivers: Vec<Arc<Driver>>,
}

impl Routes {
    /// Returns the driver of the group that owns `intent_id`. With one group it computes no key.
    pub fn find_driver(&self, intent_id: &str) -> &Driver {
        let Some(document) = self.document.as_ref().filter(|_| self.groups.len() > 1) else {
            return &self.groups[0].driver;
        };
        let owner = document.partition_map.find_owner(IntentKey::from_intent_id(intent_id));
        &self.groups.iter().find(|group| group.name == owner).unwrap_or(&self.groups[0]).driver
    }

    /// Returns the newest pin of any group, because a pin must not precede a landing that another group has reported.
    pub fn get_pin_slot(&self) -> Slot {
        self.groups.iter().map(|group| group.driver.get_pin_slot()).max().unwrap_or(0)
    }
}

/// The tasks of one driver.
struct GroupTasks {
    name: GroupId,
    driver: Arc<Driver>,
    /// By endpoint index: the index in the group's executors, and the sender to the endpoint's task.
    endpoints: Vec<(usize, watch::Sender<Option<Target>>)>,
}

pub(crate) struct DocumentFollower {
    discovery: Discovery,
    routes: Arc<ArcSwap<Routes>>,
    groups: Vec<GroupTasks>,
    tasks: JoinSet<()>,
    connections_changed: watch::Sender<()>,
    /// Each message asks for the document at the unconfirmed seeds, and at its endpoint.
    queries: (mpsc::UnboundedSender<Option<Endpoint>>, mpsc::UnboundedReceiver<Option<Endpoint>>),
}

impl DocumentFollower {
    /// Starts a driver for each group that `discovery` knows.
    pub fn start(discovery: Discovery, routes: Arc<ArcSwap<Routes>>, connections_changed: watch::Sender<()>) -> Self {
        let (groups, tasks, queries) = (Vec::new(), JoinSet::new(), mpsc::unbounded_channel());
        let mut follower = Self { discovery, routes, groups, tasks, connections_changed, queries };
        follower.update_groups();
        follower
    }

    pub async fn run_continuously(mut self) {
        loop {
            tokio::select! {
                Some(result) = self.discovery.finish_query() => result.into_iter().for_each(|()| self.update_groups()),
                Some(endpoint) = self.queries.1.recv() => {
                    let endpoints = self.discovery.directory.list_unconfirmed_seeds().into_iter().chain(endpoint);
                    endpoints.for_each(|endpoint| self.discovery.start_query(&endpoint));
                }
            }
        }
    }

    fn update_groups(&mut self) {
        let (directory, previous) = (&self.discovery.directory, self.routes.load_full());
        let (listed, document) = (directory.list_groups(), directory.get_document().cloned());
        let mut retired = std::mem::take(&mut self.groups);
        let mut routes = Routes { groups: Vec::new(), document, drivers: previous.drivers.clone() };
        let (is_single, mut first_index) = (listed.len() == 1, 0);
        for (name, targets) in listed {
            let position = retired.iter().position(|group| group.name == name);
            let group = position.map(|position| retired.remove(position)).unwrap_or_else(|| {
                let directory = &self.discovery.directory;
                let order =
                    if is_single { directory.order_by_seeds(&targets) } else { Vec::from_iter(0..targets.len()) };
                let group = self.start_group(name, &targets, order, first_index);
                routes.drivers.push(group.driver.clone());
                group
            });
            first_index += targets.len();
            routes.groups.push(self.set_targets(&group, &targets));
            self.groups.push(group);
        }
        retired.iter().flat_map(|group| &group.endpoints).for_each(|(_, sender)| _ = sender.send_replace(None));
        self.routes.store(Arc::new(routes));
    }

    fn set_targets(&self, group: &GroupTasks, targets: &[Target]) -> Group {
        let (options, mut regions, mut executors) = (&self.discovery.options, Vec::new(), Vec::new());
        for (index, sender) in &group.endpoints {
            let target = &targets[*index];
            sender.send_if_modified(|present| present.replace(target.clone()).as_ref() != Some(target));
            regions.push(target.endpoint.region.clone());
            executors.push(ExecutorClient::from_target(target, options));
        }
        group.driver.update_router(|router, _| router.set_regions(&regions, options.region.as_ref()));
        Group { name: group.name, driver: group.driver.clone(), executors }
    }

    /// `first_index` is the number of executors in the earlier groups.
    fn start_group(&mut self, name: GroupId, targets: &[Target], order: Vec<usize>, first_index: usize) -> GroupTasks {
        let options = &self.discovery.options;
        let driver = Arc::new(Driver::new(options, order.len(), self.connections_changed.clone()));
        let document = self.discovery.directory.get_document();
        if let Some(group) = document.and_then(|document| document.groups.iter().find(|group| group.name == name)) {
            driver.executor_names.get_or_init(|| group.executors.iter().map(|member| member.name.clone()).collect());
        }
        self.tasks.spawn(driver.clone().run_timer());
        self.tasks
            .spawn(driver.clone().send_datagrams(DatagramSockets::new(options.datagram_sender.clone(), first_index)));
        let start_endpoint = |(index, executor_index): (usize, usize)| {
            let (sender, targets) = watch::channel(Some(targets[executor_index].clone()));
            let (driver, routes, queries) = (driver.clone(), self.routes.clone(), self.queries.0.clone());
            let task = EndpointTask { driver, index, options: options.clone(), routes, queries };
            self.tasks.spawn(task.follow_targets(targets));
            (executor_index, sender)
        };
        let endpoints = order.into_iter().enumerate().map(start_endpoint).collect();
        GroupTasks { name, driver, endpoints }
    }
}

struct EndpointTask {
    driver: Arc<Driver>,
    index: usize,
    options: ClientOptions,
    routes: Arc<ArcSwap<Routes>>,
    queries: mpsc::UnboundedSender<Option<Endpoint>>,
}

impl EndpointTask {
    /// Keeps a stream to the newest target open. After the last target it opens no further stream.
    async fn follow_targets(self, mut targets: watch::Receiver<Option<Target>>) {
        loop {
            let Some(target) = targets.borrow_and_update().clone() else { return };
            let mut changes = targets.clone();
            let handle_event = |event| {
                let endpoint = match event {
                    StreamEvent::State { document_version } if !self.is_newer_version(document_version) => return,
                    StreamEvent::State { .. } => Some(target.endpoint.clone()),
                    StreamEvent::Opened => None,
                };
                _ = self.queries.send(endpoint);
            };
            let run_streams = async {
                let (executor, mut backoff) =
                    (ExecutorClient::from_target(&target, &self.options), ReconnectBackoff::default());
                while targets.borrow().is_some() {
                    let Err(error) = match &executor {
                        Ok(executor) => self.driver.run_stream(self.index, executor, &mut backoff, &handle_event).await,
                        Err(error) => Err(error.clone()),
                    };
                    let delay = backoff.get_next_delay(&self.driver.handle_stream_end(self.index, error));
                    _ = self.queries.send(Some(target.endpoint.clone()));
                    tokio::time::sleep(delay).await;
                }
            };
            let has_moved = |newer: &Option<Target>| newer.as_ref().is_some_and(|newer| *newer != target);
            tokio::select! {
                () = run_streams => return,
                true = async { changes.wait_for(has_moved).await.is_ok() } => {}
            }
            self.driver.handle_stream_end(self.index, ErrorCode::Unreachable.with_message("the executor has moved"));
        }
    }

    fn is_newer_version(&self, version: u64) -> bool {
        self.routes.load().document.as_ref().is_some_and(|document| document.version < version)
    }
}
